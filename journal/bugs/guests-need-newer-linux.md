# Two conformance guests failed in a container, and on Linux before 6.7

`socket_listings` read `/proc/net/stat/arp_cache`, which only the first network namespace has, and crashed natively under `unshare -n`.
`task_futex2` compares calls that Debian 12's kernel lacks.

A guest now says what it `NEEDS`, and has its output on a Linux that has it in `NAME.linux`. Where the real kernel lacks it, Tidelock is compared with
that file, so nothing is skipped. Everywhere else the file is compared with the real kernel too. The ARP table has a guest of its own, `socket_neighbours`.
It cost nothing.

**Found by:** not recorded.
