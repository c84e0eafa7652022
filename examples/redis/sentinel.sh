#!/bin/sh
# Sentinel rewrites its configuration, so that goes in the host's own folder.
cat > sentinel.conf <<END
sentinel resolve-hostnames yes
sentinel monitor store primary 6379 2
sentinel down-after-milliseconds store 3000
sentinel failover-timeout store 10000
END
exec redis-sentinel sentinel.conf
