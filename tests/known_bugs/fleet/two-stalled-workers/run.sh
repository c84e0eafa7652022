#!/bin/sh
# What goes wrong: two workers' disks hang, while their processes go on renewing leases. One has a job, and the other is chosen to race
#   it. No third worker is ever given that job, so the sweep waits for as long as the disks hang, beside an idle healthy worker.
# Promise: fleet.md#when-a-machine-fails; fleet#when-a-machine-fails, "If a job is slow, a worker with nothing else to do runs it too".
# Cause: crates/sweep/src/dispatch/share.rs, `backup`: only a run with `holders(run) == 1` may be raced.
# Fix: race a run whenever all of its holders are overdue, with a wait that doubles; give no race to a worker that has an overdue job.
exec "$(dirname "$0")/../lib/enter.sh" "$1" "$(dirname "$0")/show.py"
