#!/bin/bash
# After `chroot` with no `chdir`, `getcwd` and `realpath(".")` succeed with an absolute path that is not in the new root. Linux puts "(unreachable)"
# before it, and glibc then fails with ENOENT (CVE-2018-1000001; the Linux Test Project's realpath01). So a daemon with that mistake works only here.
# Cause: `getcwd` in kernel/src/syscall/path.rs takes `path_in(root, directory)` without asking whether the directory lies below the root.
source "$(dirname "$(realpath "$0")")/../../lib/common.sh"
cat > jail.c <<'C'
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **words) {
    char path[4096];
    if (mkdir("jail", 0755) || chroot("jail") || (count > 1 && chdir("/")) || syscall(SYS_getcwd, path, sizeof path) < 0) return 2;
    puts(path);
}
C
cc -o jail jail.c || unsure "no compiler"
cat > s.yaml <<'Y'
general: { stop_time: 1s }
hosts:
  inside: { user: root, processes: [{ path: ./jail, args: enter }] }
  outside: { user: root, processes: [{ path: ./jail }] }
Y
t run s.yaml --out "$W/run" || unsure "$(said)"
[ "$(cat "$W"/run/hosts/inside/*.stdout)" = / ] || unsure "the new root is not /"
path=$(cat "$W"/run/hosts/outside/*.stdout)
case $path in "(unreachable)"*) gone "$path" ;; /*) bug "getcwd gave $path, which the process can't reach" ;; esac
unsure "$path"
