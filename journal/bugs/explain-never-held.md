# `explain` spoke of late packets that it had never held

**How it showed.** It said that a failure comes "with all packets late", though one late packet saved the run.

**Cause.** It gave up if one future failed, which held packets only in the run's first second.

**Fix.** Futures start at the times of the packets themselves. Before it gives up it starts again from up to eight other seconds with
traffic, and then says only what it tried.

**Test.** `packets_are_held_back_when_they_are_sent` in `tests/tests/explain.rs`.

**Cost.** A few more trials when there is no turning point.

**Found by** the review that began this round of fixes.
