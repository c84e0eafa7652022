gravity: 2
kind: crash
summary: "On NFS, sweep --verify can't repair a damaged journal, since it takes an exclusive lock on a read-only descriptor and gets EBADF."
