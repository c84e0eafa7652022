# A wild store into the shim's state left a wrong trace

**How it showed.** A store into the kernel's heap worked, where Linux would have ended the program. If it changed what the encoder remembers, the stored trace had a wrong record and a right checksum, and every replay repeated it.

**Cause.** The shim shares an address space with its guest. Its state was at fixed addresses, and all 64 GiB of the heap's range were writable, used or not: one random pointer in 2,000 landed there.

**Fix.** The heap, the mailboxes, the control block, the `Process` and the code cache lie at a place that is drawn for each real run, among some 227,000 (`shim/src/place.rs`). Only the used part of the heap is accessible. An ordinary host has 3 MiB writable, so a random pointer hits once in 40 million times. An address that a program makes in every run hits in one run of 170,000 at worst, and then not in the replay or the rerun, which report the difference. A counted process has [a few MiB more](unused-state-accessible.md). A pack has 128 MiB more, but is confirmed. Digests don't change, since nothing in a host depends on the shim's addresses.

**Test.** `the_shims_state_is_at_no_fixed_address` in `tracing.rs`.

**Cost.** A load for each use of the `Process`, and for each real process three more pages, two of them page tables. Six pairs of unpacked runs, five of gossip and one of Driftnet at 5 ms, took 0.9 to 1.3 times the CPU, with a median of 1.1, on a machine too busy to say more.

**What remains** is [a store that is aimed](sought-store-in-trace.md).

**Found by:** not recorded.
