# A spinner that used the x87 unit had two digests

**How it showed.** A loop that flips the sign of a `long double` until a signal comes was parked on a quiet machine. At a load of 90 its host was counted instead, as it was in a quarter of the replays with `--disturb`. `f1768f9` does the same. A long cycle, such as one that formats a `long double`, was counted on a quiet machine too.

**Cause.** The watchdog's proof compared the bytes of two signals' `xsave` areas. On Intel's processors those hold the address of the last x87 instruction. Real time decides whether a spinner is metered before it is caught, and after that the address lies in the code cache. Single steps run the original, so that state never came back, and the failed inspection put the cache's address back for the next. Even the inspection at the limit, which must succeed if any could, failed.

**Fix.** The proof and the choice of its point see only what a switch of threads keeps (`gate::cpu_of`), as the translator's and the kernel's proofs already did. That also leaves out the gaps in the area, which Linux clears if it takes a page fault while it writes a signal's frame. That second way was recalled from Linux's code, and never seen.

**Test.** `a_metered_spinner_does_what_a_native_one_does` in `past_work.rs`. A later job has each spinner metered from its start, so it needs no load. It may fail only on Intel's processors.

**Cost.** None. Long cycles with x87 instructions are now parked, which changes their digests.

**Found by:** CI, under load.
