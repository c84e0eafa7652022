# Half a line that was copied into a log was never matched whole

**How it showed.** `head -c 3 a.log > b.log; echo IC >> b.log` left `PANIC` in a log, and `must_not_print` passed.

**Cause.** [A copy](rotation-makes-ready.md) is passed over, so only the rest of the line was seen.

**Fix.** A copy's last half line is kept like one whose writer failed, and is rejoined with what completes it. The old half alone makes no server ready.

**Test.** `logs::half_a_line_that_was_copied_is_matched_whole_once_it_is_completed`.

**Cost.** Up to 1 MiB for each log that ends in such a half.
