# Quick commands

The large run below is a tenth of Driftnet for 30 s: 390 hosts, 1.4 million calls and 700,000 packets. The machine had 32 processors and a load of 70 to 340
from other work, so wall times are rough. Each figure is from one run on four threads, unless it says otherwise.

## Reading a trace

Every `trace` command used one processor. Decoding all records takes 0.17 s, so formatting was most of the cost.

| wall s | before | after |
|---|---|---|
| `syscalls`, and with `--json` | 1.46, 1.06 | 0.62, 0.41 |
| `packets --json`, and `--pcap` | 1.30, 1.26 | 0.46, 0.46 |
| `output`, which gains only from decoding side by side | 0.20 | 0.07 |
| `output --to 1s` | 0.17 | 0.04 |
| `perfetto --to 3s`, which gains only from formatting side by side | 0.89 | 0.59 |

Hosts are decoded side by side, each by a quota of bytes that follows what it last yielded. Rounds of virtual time would be simpler, but a burst would then have no
bound in memory. Formatting comes after the merge, because in many runs one host makes most of the calls. The price is up to 1.45 times the CPU, and 250 MB in place of 50.
Sixteen threads were no quicker than four under that load, and took 600 MB. Joining packets' halves and writing are still serial.

## A first look at a host

`trace syscalls --replay --to 1s` ran all hosts for all 30 s, and again for the next host: 8.3 and 6.7 core-seconds. Ending the capture at `--to` makes the first 1.3.
Keeping the other hosts' packets makes the second 0.05. Those take 226 MB for the whole run, and would take many gigabytes for a larger one, so they end at 1 GiB, and the index
says until when each host is whole. `debug --at` still captures to the end, since gdb may go on from there.

## Verifying a store

A blob's runs were verified one after another, and all their listings were held until the last. Now eight runs are open at once, or fewer if they are large, and
each listing is dropped when it is checked. One run for each processor was tried: 3,000 tiny runs then took 596 MB in place of 159. No gain in wall time could be shown under that load.

## Once for each file

- **Images.** An image of 809 MB took 2.8 core-seconds in each command. From the cache it takes 0.17, and filling the cache takes 3.3. The key is a hash of the archive as it is now.
  Its own digests would be quicker, but a stranger's archive could claim those of another.
- **Patches.** Eight first runs of Node.js at once took 4.5 s of user time, and take 1.7 with a lock on the entry; Java's took 2.6, and take 2.0. A job waits at most 20 s, since the holder may be stopped.
  Regions are now decoded side by side, to the same patches. Only about 0.4 core-seconds of Node.js's first load are decoding, and no gain showed under that load.

## Python's times

Twenty hosts that import `asyncio` took 8.6 core-seconds, and take 1.9. The digest must not depend on real times, and an edited module must never run as it was before.

| | why not |
|---|---|
| believe a `.pyc` whose recorded size is the source's | an edit of one character would go unseen |
| believe it if the recorded time is the real one | a machine whose times were reset would get another digest |
| believe it if the package's checksum fits the source | an edit that was run and then undone leaves a wrong `.pyc` |
| compile the library in a simulation of its own | it is right everywhere, but needs a run before the run; it was not built |
| **believe it by the real time, and otherwise have Python compare the code** | chosen: both ways answer the same question about the two files' bytes |

That runs a real interpreter on a real `.pyc`, so it is done only under this machine's `/usr`, and a virtual environment still needs `keep_times`.

## Progress and Ctrl-C

Each long loop had to ask whether to go on, and every new one forgot. The rule is now the other way round: one thread attends the command, and on a signal it removes
the drafts and ends the process. Five commands that were interrupted in their work ended within 0.25 s. A draft is renamed before it is deleted, or else the
main thread could publish half of one.
