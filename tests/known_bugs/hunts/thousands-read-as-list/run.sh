#!/usr/bin/env bash
# What goes wrong: `--seeds 1..2,500` runs the seeds 1, 2 and 500, where its writer may have meant 2,500.
# Promise: what people really type gives the result that they mean, or a message that names the cause.
# Cause: a list has the same form, as in `1..10,500`. Only a group that begins with 0 is refused.
. "$(dirname "$0")/../lib/common.sh"
scenario s ""
"$tidelock" sweep s/s.yaml --seeds 1..2,500 --jobs 1 --store store > out 2>&1
grep -q '^3 seeds' out && bug "three seeds were run"
fine "it is no list"
