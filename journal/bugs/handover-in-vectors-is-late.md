# Handovers that showed only in a vector register were late

**How it showed.** Two threads handed over 10,000 times by spinning, with the count in a `double`, and then aborted. A run of 200 ms passed.

**Cause.** Only new general registers and new pages counted as progress.

**Fix.** A parked thread's state has all its registers.

**Test.** `a_job_whose_handovers_show_only_in_vectors_or_in_a_vast_mapping_fails_in_time` in `past_work.rs`.

**Cost.** Under 1 KiB more is hashed for each such parking. Not measured.

**Found by:** an independent test of the fixes to counting and parking.
