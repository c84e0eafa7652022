# A job that handed over by spinning was too slow to fail

**How it showed.** Two threads that hand over 200,000 items and abort, within 0.4 s on Linux, passed a run of 5 s.

**Cause.** Every parking lasted 100 µs.

**Fix.** A counted thread that is parked with registers that it hasn't had before waits only for the time of its last slice, and for 100 µs so do its partners, whose registers may never change. Doing that at every parking would make idle threads that contend for a lock twenty times dearer. A job whose progress never shows in its registers still waits 100 µs.

**Test.** `a_job_that_hands_over_by_spinning_fails_in_time` in `past_work.rs`.

**Cost.** Threads that hand over for ever do so up to twenty times as often in a simulated second. Not measured.

**Found by:** an independent test of the fixes to counting and parking.
