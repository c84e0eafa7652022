. ./common.sh
from_pypi "pysyncobj==$(pick 0.3.11 0.3.17)"
