# Rust's landing pads put pages of ordinary programs in doubt

**How it showed.** Each of Driftnet's programs had a [page in doubt](missed-instruction-in-file.md), and the client ran its own as it started. So every client built a code cache, and the small network took 5,600 page faults and not 3,900. The digest was the same.

**Cause.** Only the unwinder reaches a landing pad, so it counts as code only if it leads to a jump, a return or a direct call. Rust's end in a call through a pointer. The distance to that pointer held `8e 03`, which as data could be a load of `es`.

**Fix.** A call through a pointer that lies in the file counts as a direct one does.

**Test.** `a_landing_pad_leaves_its_page_in_no_doubt` in `crates/patch/tests`.

**Cost.** None.

**Found by:** not recorded.
