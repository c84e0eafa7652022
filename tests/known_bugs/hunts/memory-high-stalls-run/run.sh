#!/bin/bash
# What goes wrong: under cgroup v2's memory.high (systemd's MemoryHigh=) with no swap, a run that needs more neither parks pages
#   nor exits with 4. Linux throttles it almost to a standstill, and nothing says why. The same figure as memory.max ends it soon.
# Promise: a run near what its container has left parks pages; a machine that lacks memory gives exit 4; no run hangs in silence.
# Cause: engine/src/machine/cgroup.rs, `MEMORY_LIMITS`, reads only memory.max and memory.limit_in_bytes.
# Fix: add memory.high.
# This boots Debian's kernel in QEMU, with no network, and touches no real cgroup. It takes one to two minutes. It fetches
#   busybox-static and that kernel with `apt-get download`.
set -u
unknown() { echo "can't tell: $*"; exit 2; }
[ -x "${1:-}" ] || unknown "give the path of tidelock"
T=$(realpath "$1"); W=$(mktemp -d) || exit 2
trap 'cd /; rm -rf "$W"' EXIT
mkdir "$W/home" "$W/tmp" "$W/s"; cd "$W/s" || exit 2
export HOME=$W/home XDG_CACHE_HOME=$W/home/cache XDG_STATE_HOME=$W/home/state TMPDIR=$W/tmp
for tool in qemu-system-x86_64 gcc mkfs.ext4 apt-get; do command -v $tool >/dev/null || unknown "no $tool"; done
name=$(apt-cache depends linux-image-cloud-amd64 | grep -o 'linux-image-[0-9].*')
apt-get download $name busybox-static >/dev/null 2>&1 || unknown "can't fetch the kernel; try apt-get update"
dpkg-deb --fsys-tarfile linux-image*.deb | tar x --wildcards './boot/vmlinuz-*'; dpkg-deb -x busybox*.deb b
mkdir -p r/{bin,proc,sys,dev,w} d/s; cp b/bin/busybox r/bin; cp "$T" r/bin/tidelock
for library in $(ldd "$T" | grep -o '/lib[^ ]*'); do cp -L --parents "$library" r; done
gcc -static -x c -o d/s/hog - <<'E' || unknown "can't compile"
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main() { for (int i = 0; i < 180; i++) { memset(malloc(1 << 20), i + 1, 1 << 20); sleep(1); } }
E
echo '{ general: { stop_time: 200s }, hosts: { a: { execution: native, processes: [{ path: ./hog }] } } }' >d/s/s.yaml
cat >r/init <<'E'
#!/bin/busybox sh
/bin/busybox --install -s /bin; G=/sys/fs/cgroup
mount -t proc p /proc; mount -t sysfs s /sys; mount -t devtmpfs d /dev; mount -t cgroup2 c $G
for i in 1 2 3 4 5 6; do mount /dev/nvme0n1 /w && break; sleep 1; done
cd /w/s; export HOME=/w TMPDIR=/w; echo +memory >$G/cgroup.subtree_control; patience=70; echo
for kind in max high; do
    mkdir $G/$kind; echo 110M >$G/$kind/memory.$kind; began=$(date +%s)
    timeout -s KILL $patience sh -c "echo \$\$ >$G/$kind/cgroup.procs; exec tidelock run s.yaml --out /w/$kind" >/w/log 2>&1
    status=$?; took=$(($(date +%s) - began)); patience=$((2 * took + 30))
    tail -n 3 /w/log | sed 's/^/LOG /'; echo "RESULT $kind $status after $took s"
done
poweroff -f
E
chmod +x r/init; (cd r; find . | ../b/bin/busybox cpio -o -H newc >../initrd 2>/dev/null); mkfs.ext4 -q -d d disk 1500M >/dev/null
timeout 300 qemu-system-x86_64 -accel tcg -cpu max,-smap -smp 2 -m 1200 -nic none -nographic -no-reboot -kernel boot/vmlinuz* \
    -initrd initrd -append 'console=ttyS0 quiet loglevel=1 panic=-1' -drive file=disk,if=none,id=d,format=raw,cache=unsafe \
    -device nvme,drive=d,serial=1 </dev/null 2>&1 | grep -aE '^(RESULT|LOG)' | tee out
grep -q 'RESULT max [04] ' out || unknown "the control didn't end"
grep -q 'RESULT high [04] ' out && { echo gone; exit 0; }
grep -q 'RESULT high 137 ' out && { echo "bug: under memory.high the run didn't end"; exit 1; }
unknown "no answer"
