# Does a stranger's system run at the first try?

An earlier trial of twenty systems had fifteen run at once, and three fail with no named error. After the work on Compose files, NAT,
multicast and io_uring, somebody who had never used Tidelock tried twenty more, from the README and `docs/` alone. The list was written down before
anything ran, and the binary was fixed at commit `e99b5c9`. None of the twenty is named in our examples, tests, docs or journal.

A system *ran* if a scenario of several hosts did real work and passed its checks with no change to Tidelock, no `absent` and no wrapper
script. A mistake that would have failed natively too doesn't count against it. Each run was made on two workers, and replayed on three, and on one with `--pack`.

## Before any mending: 19 of 20

| system | runtime | the work that was checked | |
|---|---|---|---|
| js-libp2p | Node.js 24 | four peers meet by mDNS, and put and get through Kademlia | ran |
| Hyperswarm | Node.js 22 | a DHT of six; two peers punch through two NATs and swap 500 kB | ran |
| WebTorrent | Node.js 24 | a tracker, a seed, and three peers that fetch 4 MB | ran, once two broken npm dependencies were replaced |
| node-datachannel | Node.js 22 | WebRTC through two NATs, with STUN | ran |
| Serf, by Compose | Go | six members gossip an event | ran |
| Zenoh | Rust, Python 3.13 | four peers scout by multicast, publish and query | ran |
| ejabberd | Erlang | two nodes form a cluster, and carry messages between clients over TLS | ran, **but needed a line of `files`**, see below. The node's name was our mistake |
| ActiveMQ | JVM | two brokers meet by multicast, and forward 100 persistent messages | ran, once its script was told its user |
| Tomcat, by Compose | JVM | compiles a JSP, and keeps two clients' sessions | ran, once our image had `JAVA_HOME` |
| Caddy, by Compose | Go | HTTP/2 with its own CA, to two back ends that it finds by DNS | ran |
| InfluxDB, by Compose | Go | a step that must complete, two writers, a sum | ran |
| Knot DNS, by Compose | C | a dynamic update is signed and reaches the secondary | ran |
| OpenLDAP, by Compose | C | an entry reaches a consumer by syncrepl | ran, once our image had its data directory |
| Postfix | C | a relay finds an MX and delivers | **failed, with no named error** |
| Dovecot | C | LMTP, IMAP's `IDLE` and a search | ran |
| BIRD | C | three BGP speakers lose their sessions in a partition, and recover | ran |
| Tarantool | LuaJIT | three replicas of both engines, and a snapshot | ran |
| Alertmanager | Go | three gossip, and send one notification between them | ran |
| Dask | Python 3.13 | a scheduler and two workers multiply matrices | ran |
| Granian | Rust, Python 3.13 | two workers serve HTTP/1.1 and 2, and shut down | ran |

All 38 replays had their run's digest. No run stopped with a named error. The first six are peer-to-peer.

**Postfix.** `service postfix start` with `accounts: [postfix]` printed a dot and exited with 0, and nothing listened. The syscall trace showed that
`postmulti` read `/etc/group`, failed to connect to `/dev/log`, and exited with 1. It wanted the group `postdrop`, of which `postfix` is no member, and
its complaint went to a syslog that no host had.

**ejabberd** said that `/run/ejabberd` was missing. Its package has the boot make that, by `tmpfiles.d`, and our `/run` started empty, as the docs say. The line
that adds it needed the account's number, which had to be guessed from the docs. Whoever counts that line as a workaround gets 18.

Messages that misled:

- `/usr/bin/sh never started` named no host, and was printed once for each process.
- For Node.js, "stderr ends with" showed the end of a stack trace and not the error.
- `import` said that `read_only` wasn't carried over, of a file that had only `:ro` on a volume.
- A kind of host was unpacked because "it starts another program, is sanitized, or isn't position-independent", without saying which.
- Each of Dask's processes "was spinning", in a run that passed.

## What was mended

| finding | change | options not taken |
|---|---|---|
| the complaint was lost | `/dev/log` exists, and what is sent there is its sender's output. A failed run prints the errors from up to three hosts, because the host that fails first was a client, not the one that complained | a setting: whoever needs it doesn't know that yet. Images have no `/dev/log`, since entry points are written for containers |
| no `postdrop` | an account brings the groups of its own entries in its home | all the machine's system groups: installing any package would change digests. Naming `postdrop` in `accounts` had worked, but nothing said so |
| no `/run/ejabberd` | each boot makes what `/usr/lib/tmpfiles.d` gives the host's accounts in `/run`, and `owner` takes an account's name | copying the machine's `/run`, which depends on what has run there |
| the first three messages | the host is named; Node.js's exceptions have a signature, which is printed; the volume is called a volume | |

The reason for unpacking is as vague as before. The note about Dask is unchanged too: a thread that starts as NumPy loads does nothing but read the clock, so it is true.

## Afterwards: 20 of 20, with one scenario corrected

Postfix runs from its first scenario, and ejabberd without the line. But BIRD now **failed** its check. `/dev/log` had shifted its calls, and with them its random
timers. BIRD waits 60 s after an error, and our check came only 60 s after the partition began: the old binary failed it on 15 seeds of 20, and the new on 19.
So the first pass had been luck. With BIRD's `error wait time` at 30 s, and the same fault and checks, both binaries pass all 20 seeds. All 40 replays agreed.
So did 40 more, in strict lockstep, of ten of the systems under chaos with failures. None of those runs met a named error.

## A host that never came to rest

`random_calls` had been seen to finish, and its host to go on waking with no file open. The case didn't recur with the arguments that were noted, so we ran others, with a stop time of
1,000 hours. Eight of about a hundred crawled, and `perf` sorted them into two kinds:

- Six had set `RLIMIT_CPU` on process 1. A CPU timer is looked at whenever it could have expired, and init's clock never moves. Such a timer is now never looked at.
- Two were slow long before the end: 2 simulated seconds took 118 s. They had called `sendfile` from `/dev/zero` to an eventfd, which took 8 bytes of each 64 KiB that we read.
  Linux splices no file with an anonymous inode, and now we don't.

All eight then took under 2 s each. Much later we ran 300 more seeds of 20,000 calls, with a stop time of 100,000 hours, in which any timer that went on would show. None took over 0.5 s.

The first case was very probably of the first kind. The program kills all its children before it ends, and of the kernel's timers only a process's own set themselves again without end. Process 1 is then the only
one left, and `RLIMIT_CPU` is the only timer that one process can give another. That the same arguments didn't repeat it is no surprise, since the calls depend on the answers to earlier ones, and so on the build.
Another 376 seeds of 5,000 calls each took under 0.2 s.
