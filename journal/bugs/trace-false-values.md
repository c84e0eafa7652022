# `trace` showed half lines, wrong signs, and no change of partition

**How it showed.** With `--from`, "not committed" read "committed". An offset under 4 GiB was negative, and a large negative pid positive. A
partition that began as another ended had no line.

**Cause.** Pieces were filtered by time before they were joined. An argument's width was guessed from its value. Both partitions got the
same bit.

**Fix.** Whole lines are filtered. The width comes from the handler's type. A bit is not used again in the instant in which it is freed,
unless all others are taken.

**Test.** `lines_stay_whole_arguments_keep_their_signs_and_no_partition_is_hidden` in `tests/tests/views.rs`.

**Cost.** `trace output` reads all of the chosen hosts' records, whatever `--from` and `--to` say.

**Found by** the review that began this round of fixes.
