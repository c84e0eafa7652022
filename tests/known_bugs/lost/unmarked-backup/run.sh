#!/bin/bash
# A disk whose monitor has been in a quorum, but which has no `store-created`, comes to the gate without
# knowing its store. See journal/bugs/foreign-disk-wins.md.
tidelock=$(realpath "$1") folder=$(mktemp -d) network=127.198.$(($$ % 250)) group=
stop() { [ -z "$group" ] || { kill -KILL -- "-$group"; wait "$group"; }; group=; } 2> /dev/null
start() { : > log; setsid setpriv --pdeathsig KILL "$@" >> log 2>&1 & group=$!; }
trap 'stop; rm -rf "$folder"' EXIT
cant_tell() { echo "$1"; exit 2; }
await() {
  local end=$((SECONDS + 40))
  until "$@"; do ((SECONDS < end)) || cant_tell "in vain: $*"; sleep 0.3; done
}
come_to_the_gate() {
  start "$tidelock" store serve plan.json node --address "$network.1" --size-gib 1 --frugal
  await grep -q "waiting for a quorum" log
  stop
}
leads() { ceph --admin-daemon socket mon_status 2> /dev/null | grep -q '"epoch": [1-9]'; }

cd "$folder" && command -v ceph-mon > /dev/null || cant_tell "there is no Ceph"
"$tidelock" store plan plan.json "$network".{1..3} > /dev/null || cant_tell "no plan"
come_to_the_gate

# A monitor that is a quorum by itself stands in for the earlier store.
id=11111111-1111-1111-1111-111111111111
printf '%s\n' [global] fsid=$id auth_{cluster,service,client}_required=none mon_data=mon run_dir=. \
  admin_socket=socket {,mon_cluster_}log_file=ceph.log mon_data_avail_crit=0 > ceph.conf
{
  monmaptool --create --set-min-mon-release 16 --enable-all-features --fsid $id --addv 0 "[v2:$network.9:3300]" map &&
    mkdir mon && ceph-mon -c ceph.conf --mkfs -i 0 --monmap map
} > /dev/null 2>&1 || cant_tell "no monitor"
start ceph-mon -c ceph.conf -f -i 0
await leads
stop

rm -r node/mon && mv mon node
come_to_the_gate
[ -e node/store-created ] && exit 0
echo "the node is at the gate, and doesn't know which store its disk is of"
exit 1
