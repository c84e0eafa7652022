#!/bin/bash
# What goes wrong: a few bytes of a stored trace change. `results` and a resumed sweep still call its seed passed, with exit 0,
#   though `fetch` can't give it.
# The promise: promises.md#3. promises.md admits it.
# The cause: commands list a folder's blobs with their sizes, and read none (journal/ledger.md).
# A fix: none is whole, since a byte can rot just after it was read. `sweep --verify` is the remedy, so this script only records the limit.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
echo '{ general: { stop_time: 5s }, hosts: { host: { processes: [{ path: /bin/date }] } } }' > scenario.yaml
"$tidelock" sweep scenario.yaml --seeds 1..1 --jobs 1 --store ../store || unsure "the sweep failed"
"$tidelock" fetch ../store --seed 1 --out ../sound || unsure "a sound trace can't be fetched"
blob=$(find ../store/blobs -type f | head -1)
printf 'rotten!!' | dd of="$blob" bs=1 seek=$(($(stat -c %s "$blob") / 2)) conv=notrunc status=none || unsure "no blob"
"$tidelock" results ../store && "$tidelock" sweep scenario.yaml --seeds 1..1 --jobs 1 --store ../store || gone "the rot is named"
"$tidelock" fetch ../store --seed 1 --out ../rotten && gone "the seed can be fetched"
present "results and a resumed sweep exited with 0 for a seed whose trace can't be fetched"
