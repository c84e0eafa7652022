# A pointer that was a whole home out passed in a pack

**How it showed.** Under `--pack`, a load or store 39,396 MiB out landed in another host, and the run passed where a real process crashes.

**Cause.** A pack is one address space, and nothing checks a plain load or store. [Spreading the homes out](pack-index-wraps.md) only made it rare. No layout can do more: a program sees its addresses, so they must be the same in every run, and then some pointer hits in every run.

**Fix.** The engine keeps the packets that reach each packed host, and a hash of its records. Afterwards it runs each such host again in real processes, one after another, with no horizon to wait at (`engine/src/confirmation.rs`). If one differs, the attempt begins again with its kind unpacked. This also covers anything else that a pack fails to keep apart, such as segment selectors.

**Test.** `a_pointer_that_is_a_whole_home_out_crashes_as_it_does_in_a_real_process` and `a_sweep_stores_no_failure_that_only_a_pack_has` in `packing.rs`.

**Cost, and the attempt that lost.** We also built the other sure way: `mprotect` closes all of one address space and opens the next, whenever another guest is to run. It fixed the bug too, with the same digests. CPU on one worker as a share of the unpacked run's, with all four side by side on a very busy machine, and no profile in the shim:

| | unpacked | packed, as it was | packed, with `mprotect` | **packed and confirmed** |
|---|---|---|---|---|
| a tenth of Driftnet, 15 s | 3.6 s | 0.80 | 1.6 | **1.5** |
| the same at 5 ms | 6.4 s | 0.83 | 4.8 | **1.1** |
| gossip among 500 | 3.8 s | 0.61 | 4.3 | **0.85** |

`mprotect` took 100 to 140 µs a wake-up, and that grows with a program's mappings and pages. Confirming can at most double the work. So `--pack` now saves process ids and memory, and seldom CPU. It also needs disk for the packets, up to 16 GiB, and 16 KiB of memory a host. The first 15 s of the full Driftnet took 1.8 times the CPU that they did packed before, 1.2 GiB of disk, and at most 17 process ids.

**Found by:** not recorded.
