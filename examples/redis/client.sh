#!/bin/sh
set -e

count_up() {
    address=$(redis-cli -h sentinel0 -p 26379 sentinel get-master-addr-by-name store | head -1)
    name=$(getent hosts "$address" | awk '{ print $2 }')
    seq 1000 | sed 's/.*/INCR counter/' | redis-cli -h "$address" --pipe
    echo "wrote to $name: counter is $(redis-cli -h "$address" get counter)"
}

count_up
sleep 40
count_up
