. ./common.sh
from_debian liblmdb-dev=0.9.24-1
compile worker -Ivendor/usr/include vendor/usr/lib/x86_64-linux-gnu/liblmdb.a
