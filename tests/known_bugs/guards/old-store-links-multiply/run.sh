#!/bin/bash
# What goes wrong: a store of formats 3 and 4 has its records read 64 at a time, each whole and with a limit of its own.
#   So 64 hard links to one sparse file, which takes 256 kB and which tar carries as it is, make `results` take over a gigabyte.
# Promise: same.md and security.md. docs/security.md: "Memory is in proportion to the input."
# Cause: crates/sweep/src/store/earlier/reading.rs, Reading::read_records, with layout.rs, document.
# Fix: give a record a small limit, hash it as a stream first, and have one budget for all of a store, by inode.
. "$(dirname "$0")/../lib/common.sh"
tar -I zstd -xf "${TIDELOCK_SOURCE:-/nowhere}/tests/samples/4.tar.zst" stores/sweep || unsure "set TIDELOCK_SOURCE"
chmod -R u+w stores
py "$T" <<'P'
import subprocess, sys
os.mkdir("stores/sweep/seeds/99")
with open("sparse", "wb") as file: file.write(b"x" * (256 << 10)); file.truncate(32 << 20); os.fsync(file.fileno())
def peak(names):
    for name in names: os.link("sparse", f"stores/sweep/seeds/99/{name:064x}.json")
    child = subprocess.Popen([sys.argv[1], "results", "stores/sweep"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    return os.wait4(child.pid, 0)[2].ru_maxrss >> 10
one, all = peak([0]), peak(range(1, 64))
if one > 150: print(f"can't tell: the control takes {one} MiB"); sys.exit(2)
print("BUG:" if all > 300 else "gone:", f"63 more names for a file of 256 kB take results from {one} MiB to {all} MiB")
sys.exit(11 if all > 300 else 0)
P
case $? in 0) exit 0 ;; 11) exit 1 ;; *) exit 2 ;; esac
