# `/proc/stat` showed a busy host as idle

**How it showed.** On a counted host that was overloaded, `/proc/stat` and `/proc/uptime` gave all time as idle. A server that sheds load by those figures never did so.

**Found by:** a reading of the stated limits.

**Fix.** Both show the CPU time that `cpu.stat` already had, as user time that the processors share evenly.

**The other zeros,** and two more lines of the manual's limits, were looked at for the same harm, and left:

| what | why it stays |
|---|---|
| major faults, reads from the disk, interrupts | a machine with a warm cache has hardly any |
| the disk's traffic | monitors only report it. Its time in flight would be zero anyway, unless a fault slows the disk |
| the load average | a server that sheds by it still doesn't. It needs a sample of the run queue every 5 s, which would wake idle hosts, or an average at each switch of threads |
| more holes to `SEEK_HOLE` | each reads as zeros, and ext4 shows the same ones when its cache is cold |
| BBR has no allowance for bursts of acknowledgments | one flow on 1 Gbit/s got 811 Mbit/s at a latency of 20 µs a host and 947 at 100 µs, where CUBIC got 965. With jitter BBR was the quicker: 57 against 20 Mbit/s, and 23 against 1.6. One run of 2 s each, and not compared with Linux |

**Test.** `proc_shows_how_busy_the_processors_have_been` in `counted.rs`.

**Cost.** A read of `/proc/uptime` walks the host's threads.
