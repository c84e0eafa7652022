# Unfinished lines took a thousand times the size of the trace

**How it showed.** `trace output` took 1 GB for a run of 1 MB, in which 16 processes had each printed 50 MiB with no newline.

**Cause.** Each writer's unfinished line was held as it was.

**Fix.** Whenever 32 MiB have been added, the unfinished lines are compressed. None is cut, and what was small in the trace is
small here.

**Test.** `long_lines_of_many_writers_stay_whole_and_take_little_room`, in `trace/src/lines.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
