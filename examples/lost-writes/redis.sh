#!/bin/sh
# node0 starts as the primary. Sentinel rewrites its configuration, so that goes in a file.
cat > sentinel.conf <<END
sentinel resolve-hostnames yes
sentinel monitor store node0 6379 2
sentinel down-after-milliseconds store 3000
sentinel failover-timeout store 5000
END
(sleep 2; exec redis-sentinel sentinel.conf) &
test "$(hostname)" = node0 || replica="--replicaof node0 6379"
exec redis-server --protected-mode no --appendonly yes --appendfsync always \
    --repl-diskless-sync-delay 0 $replica
