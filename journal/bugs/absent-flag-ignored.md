# An entry of `absent` for a working or misspelt flag did nothing

**How it showed.** `setsockopt:TCP_FASTOPEN`, the example in the documents, was accepted, and the option still worked.

**Cause.** Flags were looked up only when a call was about to stop the run, and only the syscall was checked for spelling.

**Fix.** `protocol/src/features.rs` lists all that can be absent. Socket options and families, `ioctl`s, operations of io_uring and some options of
`prctl` are honoured even if they work. Any other entry must name a gap, or is refused.

**Test.** `an_option_or_a_family_that_works_can_be_absent_too`, `an_absent_feature_must_name_a_syscall`,
`each_gap_that_the_kernel_names_is_a_known_feature`.

**Cost.** A scenario with such an entry is refused, or now lacks the feature. A new gap must be added to the list.

**Found by** the review that began this round of fixes.
