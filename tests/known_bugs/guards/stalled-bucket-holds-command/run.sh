#!/bin/bash
# A bucket that falls silent in the middle of an answer holds `fetch`, or any other command, for a minute for each MiB that was
# to come: 17 minutes for a range of 16 MiB (measured, with PATIENCE=1100), with no warning. The manual says 20 s, or two minutes after a write.
# By the code, an upload whose answer never comes waits in the same way, by its whole size.
# Cause: StoreEndpoint::within in crates/store/src/store/bucket/endpoint.rs allows FIRST_SILENCE (60 s) for each MiB, whether
# or not bytes still move, and leaves the rest to TCP, which notices nothing while the server's kernel lives.
# Fix: time the gaps between pieces of the body, and not the whole; and let the patience end a first try too.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
export AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b AWS_REGION=r AWS_ENDPOINT=http://127.0.0.1:9001
python3 "$HERE/../lib/bucket.py" 9000 "$W/bucket" 2>/dev/null &
python3 "$HERE/../lib/stall.py" 9001 9000 "$W/stalled" 2>/dev/null &
sleep 2
cat > s.yaml <<'END'
general: { stop_time: 5s }
hosts: { a: { processes: [{ path: sh, args: [-c, 'head -c 20M /dev/urandom > data'] }] } }
END
t sweep s.yaml --seeds 1 --rerun-percent 0 --store s3://bucket/night || unsure "the sweep: $(said)"
t fetch s3://bucket/night --seed 1 --out control.run || unsure "the control: $(said)"
touch "$W/stalled"
LIMIT=${PATIENCE:-160} t fetch s3://bucket/night --seed 1 --out stalled.run
[ $rc = 4 ] && gone "it gave up: $(said)"
[ $rc = 124 ] || unsure "exit $rc: $(said)"
bug "fetch, which writes nothing, still waits after ${PATIENCE:-160} s of silence, and until then had said '$(grep -v interrupted "$W/out")'"
