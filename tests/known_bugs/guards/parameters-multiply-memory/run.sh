#!/bin/bash
# A stranger's store of 2.5 MB makes `results --junit`, `results --known` and `report --known`, which only read, take as much
# memory as its maker likes: a parameter's value is pasted in at each use before any limit applies, so 190 kB of text become 3 GB,
# and 2 MB of text would become 300. `fetch` of an expired run, `replay` and a worker parse the same text in the same way.
# Cause: Parameters::fill in crates/scenario/src/document/parameters.rs has no limit, and check_signatures, stops_at_first_failure
# and checker_commands parse a store's text without the allocator's limit that `bundle` and `trace scenario` set.
# Fix: have `fill` and `fill_templates` fail once the text outgrows the parser's own budget.
. "$(dirname "$0")/../../lib/common.sh"
scenario() { python3 -c '
import sys
print("parameters: { v: %s }\nx-note: \"%s\"" % ("x" * 100000, "{v}" * int(sys.argv[1])))
print("general: { stop_time: 1s }\nhosts: { a: { processes: [{ path: echo }] } }")' "$1"; }
scenario 1 >s.yaml; : >known.yaml
t sweep s.yaml --seeds 1 --store s.store || unsure "the sweep: $(said)"
# read_store USES: leaves the peak in $mib. The limit only protects this machine.
read_store() {
    cp -r s.store "$1.store"; scenario "$1" >"$1.yaml"
    python3 "$HERE/reword.py" "$1.store" "$1.yaml" || unsure "can't change the store"
    mib=$(ulimit -d 6000000; python3 -c '
import resource, subprocess, sys
status = subprocess.run(sys.argv[2:], stdout=open(sys.argv[1], "w"), stderr=subprocess.STDOUT).returncode
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10, status)' "$W/out" timeout 100 "$T" report "$1.store" --known known.yaml)
    rc=${mib#* } mib=${mib% *}
}
read_store 2
[ $rc = 0 ] && [ $mib -lt 300 ] || unsure "the control took $mib MiB, and exited with $rc: $(said)"
read_store 30000
size=$(cat $(ls -d 30000.store/inputs/* 30000.store/ledger.journal) | wc -c)
[ $mib -le $((1024 + (128 * size >> 20))) ] && gone "it took $mib MiB"
bug "report took $mib MiB for a store of $((size >> 10)) KiB, and ended with $rc: $(grep -m1 . "$W/out")"
