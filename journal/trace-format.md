# Fitting a full trace in 16 bytes an event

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
