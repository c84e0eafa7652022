#!/bin/bash
# A fleet whose bucket is full (507 to every write; so does a quota, or a bucket that was made read-only) can finish no run,
# and yet `fleet status` exits with 0 and says "the fleet is whole". So `tidelock_fleet_whole`, the one alert that the manual
# gives for storage, stays 1. With shelves, the same state is "full, so it refuses writes", and NOT whole.
# Cause: fleet/src/audit/calls.rs `bucket_problem` only reads a missing object. Nothing tries a write, and what workers
# meet never reaches the status.
# Fix: have the elected keeper put and delete a small object now and then, or let workers report their failed stores.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/fleet.sh"
start_bucket
t fleet plan plans --keepers k1=127.0.1.1 --bucket s3://traces/team || unsure "$(said)"
members k1 w1
await_whole
sweep big 1..2 || unsure "control: $(said)"
touch bucket/full
sweep big 1..6 --detach || unsure "$(said)"
is_flawed() { ! is_whole; }
within 150 is_flawed && gone "the status says: $(said 3)"
text=$(said 4)
[ "$(finished big)" = 2 ] || unsure "runs were finished all the same"
bug "no run has been stored for 150 s, and the status exits with 0: $text"
