#!/bin/bash
# Docker mounts a service's `tmpfs` and /dev/shm with `noexec`, unless `exec` is given, and as root's, unless `uid` is (daemon/oci_linux.go in moby).
# An imported service may run programs there, and owns the mount. So two well-known mistakes pass, and the importer says nothing:
# a program that unpacks a tool or a native library into a tmpfs /tmp, and a user who can't write to a tmpfs of mode 755.
# Cause: `Translator::tmpfs` in crates/compose/src/mounts.rs names `noexec` only where it is written out, and leaves `owner` empty, which means the host's user.
# Fix: give such mounts the owner 0:0 by default. Obey `noexec` at execve and mmap, or stop the run by name there.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/image.sh"
image "$W/root" app:1 app.tar
# Prints "silent" if it passes, and the importer hasn't named the mount.
try() {
    printf 'services:\n  app:\n    image: app:1\n    user: "1000:1000"\n    read_only: true\n    tmpfs: ["%s"]\n    command: [sh, -ec, "%s"]\n' "$2" "$3" > "$1.yaml"
    t import "$1.yaml" --pull never --out "$1-scenario.yaml" || { echo refused; return; }
    grep -q 'not carried over.*tmpfs' "$W/out" && { echo named; return; }
    t run "$1-scenario.yaml" --out "$W/$1.run" && echo silent || echo "exit $rc"
}
unpack='cp /bin/busybox /scratch/true; /scratch/true'
[ "$(try control1 /scratch:exec "$unpack")" = silent ] || unsure "with exec: $(said)"
[ "$(try control2 /scratch:mode=755,uid=1000 'touch /scratch/pid')" = silent ] || unsure "with uid: $(said)"
found=
[ "$(try noexec /scratch "$unpack")" = silent ] && found+="a program in a tmpfs runs. "
[ "$(try owner /scratch:mode=755 'touch /scratch/pid')" = silent ] && found+="User 1000 writes to a tmpfs of mode 755."
[ -z "$found" ] || bug "$found"
gone "neither passes in silence"
