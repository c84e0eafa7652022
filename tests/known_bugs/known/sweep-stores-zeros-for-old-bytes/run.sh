#!/bin/bash
# What goes wrong: a host appends to a file that it started with. A checker sees the whole file after `run`. In a sweep the stored file has
#   zeros for the old bytes, so the run that `fetch` gives has other files than the plain run of that seed.
# The cause: a sweep withholds bytes that no guest has read, though they come from a template that it uploads anyway.
# A fix: withhold only bytes that the store doesn't hold as an input, and have `fetch` name each file that has such zeros.
. "$(dirname "$0")/../../lib/common.sh"
echo 'old entry' > ledger
cat > s.yaml <<'END'
general: { stop_time: 1s }
hosts: { h: { keep: [/scenario/ledger], processes: [{ path: sh, args: [-c, 'echo new entry >> /scenario/ledger'] }] } }
END
t run s.yaml --seed 1 --out "$W/plain" || unsure "$(said)"
t sweep s.yaml --seeds 1 --jobs 1 --store "$W/store" && t fetch "$W/store" --seed 1 --out "$W/fetched" || unsure "$(said)"
file=hosts/h/rootfs/scenario/ledger
grep -q 'old entry' "$W/plain/$file" || unsure "the plain run lacks the file"
cmp -s "$W/plain/$file" "$W/fetched/$file" && gone "the files are equal"
grep -q ledger "$W/out" && gone "fetch names the file"
bug "the fetched file has '$(tr '\0\n' '0 ' < "$W/fetched/$file")', and nothing says so"
