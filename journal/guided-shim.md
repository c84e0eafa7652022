# A profile-guided shim

**The problem.** A prototype gained 8% on the full Driftnet from a profile, but it needed a patched tree and `llvm-profdata` for every
build, and one new dependency silently left three quarters of the functions with no profile.

| question | choice |
|---|---|
| what is committed | LLVM's indexed format, gzipped to about 240 KB. The text format is smaller, but `rustc` can't read it, so every build would need a tool |
| names that hold Cargo's hash of each crate | the build script wraps `rustc`, and puts the crate's name in place of `-C metadata`. In another folder, with another debug level, 2 of 3,953 functions didn't fit |
| how to know that it is stale | count LLVM's complaints. Counted execution, which changed the shim and the kernel, made 148 of 3,986. This counts functions and not their time, so a few hot ones can matter more than it says |
| time to renew it | the counters are placed before link-time optimisation, so the counting build skips that, and runs through `TIDELOCK_SHIM`. It all took 109 s on a loaded machine, of which training was 4 |
| what to train on | four Driftnets and eight examples. Their counts are scaled to fixed shares, so that a long run doesn't decide what is hot |

The first counting build didn't link: `-C profile-generate` drops `--gc-sections`, and unused parts of `alloc` want `strlen`.

Wall seconds on a quiet machine, with the profile 3% stale, and both shims fully optimised. The digests of the second row were compared, and are equal.

| | unguided | guided | ratio of medians |
|---|---|---|---|
| 25 seeds of the small Driftnet | 4.41, 5.04, 4.49 | 3.80, 3.91, 4.23 | 0.87 |
| 12 s of a Driftnet of 390 hosts, one worker | 1.71, 1.67, 1.66 | 1.69, 1.75, 1.55 | 1.01 |

The second row shows no gain beyond its noise, and we don't know whether staleness is why. `5da14ae` took 1.70, 1.68 and 2.05 s for it.
