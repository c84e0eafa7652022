# Half a line that was copied into a log was never matched whole

**How it showed.** `head -c 3 a.log > b.log; echo IC >> b.log` left `PANIC` in a log, and `must_not_print` passed.

**Cause.** [A copy](rotation-makes-ready.md) is passed over, so only the rest of the line was seen.

**Fix.** A copy's last half line is kept like one whose writer failed, and is rejoined with what completes it. The old half alone makes no server ready.
The same was true of an old line that was cut short by `truncate`, or overwritten from its middle. Such a write now reads the line's start back, up to 32 KiB.
A line that consists only of copies is still no output, since no guest has written any of it anew.

**Tests.** `half_a_line_that_was_copied_is_matched_whole_once_it_is_completed` and `an_old_line_that_is_cut_short_or_overwritten_is_matched_with_its_new_end` in `logs.rs`.

**Cost.** Up to 1 MiB for each log that ends in such a half. A write to a log reads the byte before it.

**Found by:** not recorded.
