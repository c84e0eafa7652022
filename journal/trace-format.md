# The trace's format

There have been two. [The second](#the-second-format-44-bytes-and-a-tenth-less-cpu) overturned two decisions of the first: that
the encoder holds nothing back, and that the writer decodes everything.

## The first format: 16 bytes an event

**The problem.** The trace is always on, so its size and CPU are part of what a hunt costs. Shadow's logs and captures take about
200 bytes a call. We allowed ourselves 16 bytes for each syscall or packet, and a fifth of the CPU. A hash of the data takes 4 bytes
that no compressor can shrink, and a packet has two records, one at each end.

**Predict, then compress.** The encoder keeps the last call of each kind, the last headers of each flow and the link's rate. A record
is a mask of the fields that differ from that, then those fields. Zstandard at level 1 does the rest.

**No run lengths.** The obvious way to keep a spin small is to count repeats. But then the encoder holds records back, has to be flushed,
and a flush at a window's end would let windows into the digest. So a repeated call is simply two bytes, and Zstandard finds the cycle,
whatever its length. A test holds 600,000 calls in a cycle of three to under 6,000 bytes.

**The writer decodes everything.** The plan was to frame output and exits, so that the writer could skip all else. That costs a length
for each record, and the index, the counts and the check for a damaged stream need a decoder anyway. Decoding a block at a time, just
before hashing and compressing it, turned out cheap enough.

**A block holds one host.** Blocks that mix hosts need no buffer for each, but then reading one host unpacks the whole run. The
buffers share 64 MiB instead: 17 KiB each at 3,900 hosts, and never less than 4.

**Measured** on the full Driftnet scenario, seed 41, 60 simulated seconds: 27.2 million syscalls, 12.7 million packets.

| | |
|---|---|
| `trace/` | 378 MB: 9.5 bytes a syscall or packet |
| encoder, in the guests | 3.9% of the run's CPU (first 10 s, one worker, by `perf`) |
| writer: decode, hash, compress | about 4% |
| `verify` | 18 CPU-seconds, 340 MB |

**Wrong guesses.**
- Encoding takes about 60 ns a record with a warm cache. Inlining and unrolling each kind of row, so that no field's coding is
  looked up, made it 64 to 74.
- The first reader of one host's packets found its peers in that host's own records. A packet that is lost on the way leaves no record
  at its destination, so a peer whose every packet was lost would have been missed: just the case that someone would be debugging.
  The writer now lists who sent to whom.
- The report first showed a failed host's connection only if it had fallen silent. On a real Driftnet stall it showed five idle
  connections and not the guilty one: the circuit stalls, and the TCP connection under it stays busy to the end.

## The second format: 4.4 bytes, and a tenth less CPU

**The problem.** With no records and no hashes, the full Driftnet took 0.78 of its CPU. By `perf`, encoding was 5% of a run, the
writer's decoding 4%, Zstandard 3%, XXH3 2% and BLAKE3 1%. Fetching the encoder's tables came on top. At 9.25 bytes an event, a hunt of
2,000 seeds stored 730 GiB. We wanted 5 bytes, and lost nothing that `diff`, `verify` or the digest could tell.

**Chunks.** The first format held nothing back, so that horizons couldn't show in the stream. But a chunk that ends when it is full is
just as blind to horizons. That one change allows the rest. The encoder can write columns. It can label a chunk with its counts and
times, so the writer decodes only events. And most turns no longer touch the mailbox's records at all. The engine had estimated a
turn's cost from its recorded bytes, so the host now reports a count of records.

**A checksum in place of decoding.** Decoding was also the guard against a guest's wild write, and a poor one: a changed letter of
output decodes as well as the right one. Records now stay in the guest's reach for longer, so a checksum at the chunk's end would come too
late. Each write adds its value, rotated by its offset, to a sum, which equals the sum of the columns' words. A write into the encoder's
model still goes unseen, as it did before.

**Hashes.** Data is still hashed at the write, in the packet and at the read, and all 64 bits of each go into the chunk's running
hash, where 32 went into the digest before. A record needs a hash of its own only so that `diff` can name it. It stores 16 bits, or
none if the hash is that of the host's last call, or of the last call of its kind. Then 3% of Driftnet's packets store one.

| for each record | bytes an event, from the count of stored hashes | `diff` names the very record |
|---|---|---|
| 32 bits | 5.4 | always, in effect |
| **16 bits** | **4.4**, measured | but for once in 65,536 |
| 8 bits | 3.9 | but for once in 256 |

rapidhash took XXH3's place because it needs no vector registers, of which the shim has only SSE2. That was a wrong guess: hashing is
2% of the profile with either.

**One table of flows** for both directions, a cache line each, in place of two tables and three or four lines. An arrival says what the
flow's next acknowledgment, echoed timestamp and delayed ACK will be. Times count from the end of the last crossing, or in milliseconds
from the start of a wait, when that fits.

**Steps,** on the first 12 s of the full Driftnet, whose start makes it dearer than the whole:

| | bytes an event | CPU |
|---|---|---|
| the first format, as in `5da14ae` | 9.76 | 1 |
| chunks, short hashes and one table of flows | 5.33 | 0.91 |
| a read's descriptor predicted from the last arrival, and a packet's flow from the last write | 5.04 | 0.998 of the step before |
| Zstandard's effort chosen for each column | 5.11 | see below |
| clock reads' time and thread predicted, and results that equal a length | 5.06 | not timed |

At level 1, a sample of tags, values and noise took 51, 38 and 15 ms to compress. With matches of at least 7 bytes, tags took 44 ms and
shrank by 1%, and values took 23 ms and grew by 2%. With no entropy coding, noise took 2 ms and stayed the same, but tags grew by 47%.

**Measured.** Sizes count all of `trace/` but the attachments. CPU is against the first format, last in `b97b56f`, with one worker, full LTO, no
profile-guided build and no purging by mimalloc.

| | bytes an event, before | after | CPU, busy machine | CPU, quiet machine, median of 5 |
|---|---|---|---|---|
| full Driftnet, 60 s | 9.25 | 4.42 | 0.91, 0.94 | 0.90 |
| the same at 5 ms, first 3 s | 9.92 | 6.22 | 0.93, 1.03 | 0.85; single pairs 0.75 to 0.97 |
| one TCP stream | 4.37 | 2.08 | 0.93 | 0.91 |
| the etcd example | 4.61 | 3.42 | 0.97 | |
| the Tor example | 15.1 | 13.2 | 1.00 | |
| the nginx example | 13.0 | 11.9 | | |
| the Redis example | 4.52 | 3.76 | | |

Tor's and nginx's traces are mostly their output and the files that they leave. `verify` of the full Driftnet takes 12 CPU-seconds, and a
tenth of a second of one relay is listed in 22 ms. Of its 4.4 bytes, tags are 0.9, values 1.8 and noise 1.7. The dearest field is an
arrival's time, which is a fifth of all.

So about half of the 22% is back. Before the compressor was tuned, `perf` showed 4% in encoding, 2.6% in Zstandard, 2% in hashing data
and 0.4% in BLAKE3. The encoder has no hot spot left. `--digest-only` saved no CPU that we could measure (1.01, on a busy machine): it
saves the disk.

**Considered, and not built.**
- *Deriving an arrival from its departure* would save its time and sequence number, 1.2 bytes. But reading one host would then mean reading all
  its peers, and `verify` would find latencies right because the decoder had computed them.
- *Raw records in the guest, and all prediction in the writer,* where the tables would be warm. A packet and its calls are over 300 raw
  bytes, so a host's 17 KiB of buffer would hold too few to warm anything.
- *Not hashing what a socket's reader gets,* since the sender hashed it. It is a third of 2%, and a host's own digest would go blind to it.

## Showing structures and data

The trace has no room for them, but a replay of one host has them all. In such a replay, the kernel's one door to user memory notes the
start of each access, and the list looks pointers up in those notes. No handler knows of it. A declaration says only what types can't:
`connect(_, Address, _)`, which fails to compile if it doesn't fit the handler. The notes travel as events, which changes the stream and
its digest. So each other record is compared with the stored one instead, which also lets the replay stop at `--to`.
