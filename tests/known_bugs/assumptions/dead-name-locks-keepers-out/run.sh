#!/usr/bin/env bash
# What goes wrong: five keepers have names that come only from /etc/hosts (`hosts: files`). One's machine is gone, and
#   its name is taken out. Now a keeper that restarts never serves again, though three others do, and a second such
#   restart takes the fleet down. Where a name server says NXDOMAIN instead, the restart only takes 30 s longer.
# Promise: keepers.md#when-a-keeper-fails; keepers.md: a keeper that was killed needs "Nothing", and of five keepers one that restarts doesn't
#   wait while another is dead. servers.md allows DNS names.
# Cause: `Life::join` (crates/fleet/src/keeper/membership.rs) starts etcd with every member's URL, the dead one's
#   too. An etcd that joins resolves each to compare it with the cluster's list, and Debian 12's panics if
#   the resolver gives neither an address nor an error.
# Fix: have `sponsor::admit` first remove the members of silent keepers, which join as learners anyway; or give
#   etcd no DNS names.
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/../lib/names.sh"
serves() { "$T" fleet status plans/fleet.json 2>&1 | grep -E "^keeper $1 .*serving"; }
restart() { kill "${KEEPER[$1]}"; wait "${KEEPER[$1]}"; start_keeper "$1"; }

start_fleet k1.test,k2.test,k3.test,k4.test,k5.test k6.test,k7.test || unsure "the fleet didn't start"
kill "${KEEPER[a]}"; wait "${KEEPER[a]}"
sleep 6
restart e
within 40 serves e || unsure "the control: e doesn't return while a is dead and has its name"

grep -v k1.test hosts > rest && cat rest > hosts
restart e
# Each start of etcd deletes its last log.
(sleep 5; ln keeper-e/etcd/log etcd.log) &
within 75 serves e && fine "e serves again"
serves b > /dev/null || unsure "the others don't serve"
bug "e doesn't serve 75 s after its restart; its etcd: $(grep -o -m 1 'panic: .*' etcd.log)"
