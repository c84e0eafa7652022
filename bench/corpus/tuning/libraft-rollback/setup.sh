. ./common.sh
from_debian libraft-dev=0.15.0-1 libuv1-dev
libraries=vendor/usr/lib/x86_64-linux-gnu
compile node -Wl,--wrap=membershipRollback -Ivendor/usr/include $libraries/libraft.a $libraries/libuv_a.a -l:liblz4.so.1
