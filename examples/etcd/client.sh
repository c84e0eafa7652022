#!/bin/sh
for key in $(seq 25); do
    until etcdctl --endpoints member0:2379,member1:2379,member2:2379 put "key/$key" value; do
        sleep 1
    done
    sleep 2
done
for member in member0 member1 member2; do
    echo "$member has $(etcdctl --endpoints $member:2379 get --prefix --consistency s key/ | grep -c value) keys"
done
