#!/bin/bash
# FS_IOC_FIEMAP on a file of the disk, which says that it is ext4, gets EOPNOTSUPP, and the run goes on. ext4 answers it, so `filefrag`, `bmaptool`
# and copiers of sparse files silently run other code than on Linux. Neither limits.md nor syscalls.md names it (the Linux Test Project's ioctl_fiemap01).
# Cause: `for_any_inode` in kernel/src/filesystem/ioctl.rs gives the errno for every file system, and not `Error::unsupported`.
source "$(dirname "$(realpath "$0")")/../../lib/common.sh"
cat > ask.c <<'C'
#include <errno.h>
#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>
#include <unistd.h>
int main(int count, char **words) {
    struct fiemap map = {.fm_length = FIEMAP_MAX_OFFSET, .fm_flags = FIEMAP_FLAG_SYNC};
    struct statfs disk;
    int file = creat("data", 0644), flags = FS_EXTENT_FL | FS_SYNC_FL;
    if (write(file, "x", 1) != 1 || fstatfs(file, &disk)) return 2;
    int result = words[1][0] == 'm' ? ioctl(file, FS_IOC_FIEMAP, &map) : ioctl(file, FS_IOC_SETFLAGS, &flags);
    printf("%lx %d\n", disk.f_type, result ? errno : 0);
}
C
cc -o ask ask.c || unsure "no compiler"
ask() {
    echo "{ general: { stop_time: 1s }, hosts: { h: { processes: [{ path: ./ask, args: $1 }] } } }" > s.yaml
    t run s.yaml --out "$W/$1"
}
ask flags; [ $rc = 3 ] || unsure "an ioctl that the manual calls unsupported doesn't stop the run: $(said)"
ask map; [ $rc = 3 ] && gone "it stops by name"
case $(cat "$W"/map/hosts/h/*.stdout) in
    "ef53 0") gone "it is answered" ;;
    "ef53 95") bug "FS_IOC_FIEMAP got EOPNOTSUPP on ext4, and the run passed" ;;
esac
unsure "$(said)"
