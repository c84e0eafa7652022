# Sockets

**Problem.** Four kinds of socket share a dozen calls, and the differences between them are errnos and edge cases that
the manual pages mostly leave out.

**What we did first.** Before any kernel code, seven guests that print what Linux answers, run natively. They gave
answers that we would not have guessed: `shutdown` on an unconnected UDP socket fails and shuts it all the same;
`getsockopt` at a foreign level gives `EOPNOTSUPP` on IPv4 and `ENOPROTOOPT` on IPv6; `TCP_DEFER_ACCEPT` set to 200
reads back as 247; `recvmsg` echoes `MSG_CMSG_CLOEXEC` in `msg_flags`. With an eighth added, seven agreed with Linux
on the first run inside. The other differed in one value: `TCP_QUICKACK` before a connection.

**Waiting lives in one place.** Endpoints never block, and `Socket` turns their `EAGAIN` into a wait. The awkward case
was a Unix sender held up by *another* socket's full queue. Rather than wait on two channels, it leaves its own with
the receiver, which also gives `poll` its wake-up.

A mistake on the way: non-blocking calls skipped the look at the call's progress, to save time. But another thread can
set `O_NONBLOCK` while a large `send` is blocked, and the retry would then have sent the first bytes twice.

**Options are tables.** Some 80 are integers that read back, so each is a line: default, rule, effect. Those that Linux
has and we lack are listed by name, so that they stop the run while a number that Linux doesn't know gets its errno.

**CPython's suites**, 4,272 cases on Linux 7.3. On the first run 3,714 passed inside.

| the rest | why |
|---|---|
| about 60 TLS cases | a run starts in 2000, before their certificates were issued. The test now jumps the clock |
| 80 with no result | two batches hung on a child that is `while True: pass`. The two cases are listed, and not run |
| 1 | `pidfd_send_signal` on `/proc/PID`. Added |
| 1 | needs a thread to be preempted in a loop with no call. Listed |

Now 3,853 pass, and 3 pass only natively. The other 416 fail or are skipped on this Linux too; most want Windows, or
protocols that it lacks, such as UDP-Lite and SCTP. A kernel that has those two would run some 150 more cases that we
don't.

Running everything natively too would put the suites' races and real sleeps in our test. So only the cases that don't
pass inside are run natively. The whole takes 32 s on 16 cores.

**Which options matter** we learnt by running Debian's daemons in pairs of hosts. BIND, Unbound, HAProxy, lighttpd,
memcached, Mosquitto, rsync, socat, traceroute, `ip` and `ifconfig` ran as they were. dnsmasq stopped at
`IP_PKTOPTIONS` and chrony at `SO_SELECT_ERR_QUEUE`, so those were added, with `SO_TIMESTAMPING`.
