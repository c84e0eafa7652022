. ./common.sh
from_pypi "redis==$(pick 4.5.1 4.5.5)" async-timeout==4.0.3
from_debian redis-tools libjemalloc2 liblzf1 libatomic1
# Debian has one program for the server and its tools, which goes by the name that it is given.
mv vendor/usr/bin/redis-check-rdb vendor/usr/bin/redis-server
