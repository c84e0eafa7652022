# A line that was appended into a spliced page made a hung server pass

**How it showed.** As [before](line-overwrites-lent-page.md), but the log was cut short within the lent page, and the line was then appended.

**Cause.** Any write to a lent page counted, so appends were left out, lest every spliced log should count.

**Fix.** Every write counts, if it meets the very bytes that were lent.

**Test.** `logs::nor_does_one_that_is_appended_to_such_a_page_after_a_truncation`.

**Cost.** None.

**Found by:** not recorded.
