#!/bin/bash
# The disk calls itself ext4, on which a file may have 65,000 links, but link() never gives EMLINK. So a
# program that keeps snapshots by hard links and mishandles that error passes. Times beyond ext4's range, before 1901 or
# after 2446, are kept too, where Linux clamps them. limits.md lists neither.
# Cause: crates/kernel's link and utimensat have no such bounds.
# Fix: EMLINK at 65,000 links, and clamp times, on the disk only.
. "$(dirname "$0")/../../lib/common.sh"
cat >probe.py <<'END'
import errno, os, sys
open('file', 'w').close(); os.mkdir('d')
most, made = 65000, 0
try:
    while made < int(sys.argv[1]): os.link('file', f'd/{made}'); made += 1
except OSError as error: assert error.errno == errno.EMLINK
links = os.stat('file').st_nlink
for name in os.listdir('d'): os.unlink('d/' + name)
os.utime('file', (int(sys.argv[2]),) * 2)
when = int(os.stat('file').st_mtime)
if links > most or when > 15032385535: sys.exit(f'{links} links of at most {most}, and the time {when}')
END
try() {
    echo "{ general: { stop_time: 1 min }, hosts: { h: { processes: [{ path: python3, args: /scenario/probe.py $1 $2 }] } } }" >s.yaml
    t run s.yaml --out ../$1.run
}
try 1000 4294967297 || unsure "the control gave $rc: $(said)"
try 66000 1099511627776
[ $rc = 0 ] || [ $rc = 3 ] && gone "the limits hold, or are refused by name"
grep -q 'links of at most' "$W/out" && bug "$(cat ../66000.run/hosts/h/*.stderr)"
unsure "status $rc: $(said)"
