. ./common.sh
from_pypi "filelock==$(pick 3.0.0 3.0.4)"
