#!/bin/bash
# A user who is not in the group of a set-group-id directory creates a file of mode 02777 there. It gets that group and keeps the bit, so the
# user has made a set-group-id program of a foreign group. Linux clears the bit (CVE-2018-13405; the Linux Test Project's creat09).
# Cause: `new_inode` in kernel/src/filesystem/names.rs has nothing like Linux's `mode_strip_sgid`, although `chmod` has.
source "$(dirname "$(realpath "$0")")/../../lib/common.sh"
cat > make.c <<'C'
#include <fcntl.h>
#include <grp.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int count, char **words) {
    struct stat made;
    umask(0);
    if (mkdir("team", 0777) || chown("team", 0, 500) || chmod("team", 02777) || chdir("team")) return 2;
    if (setgroups(0, 0) || setgid(atoi(words[1])) || setuid(600) || fstat(creat("program", 02777), &made)) return 2;
    printf("%o %d\n", made.st_mode & 07777, made.st_gid);
}
C
cc -o make make.c || unsure "no compiler"
cat > s.yaml <<'Y'
general: { stop_time: 1s }
hosts:
  member: { user: root, processes: [{ path: ./make, args: '500' }] }
  stranger: { user: root, processes: [{ path: ./make, args: '600' }] }
Y
t run s.yaml --out "$W/run" || unsure "$(said)"
[ "$(cat "$W"/run/hosts/member/*.stdout)" = "2777 500" ] || unsure "a member of the group doesn't keep the bit"
case $(cat "$W"/run/hosts/stranger/*.stdout) in
    "777 500") gone "the bit is cleared" ;;
    "2777 500") bug "a user outside group 500 has made a set-group-id program of it" ;;
esac
unsure "another mode or group"
