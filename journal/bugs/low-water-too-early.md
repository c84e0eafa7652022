# TCP was readable before its low-water mark

**How it showed.** With `SO_RCVLOWAT` above 48 KiB, `poll` said yes at three quarters of the mark, and one read got part of a frame.

**Cause.** A half-full buffer counted as pressure, under which Linux wakes the reader whatever the mark.

**Fix.** Pressure begins when at most one segment of window is left. A buffer that the program has not fixed grows so that this comes after the mark.

**Test.** `low_water` in the guest `socket_thresholds` tries each mark with one byte missing, and a buffer that is too small for its mark.

**Cost.** None.

**Found by:** an independent test of real programs.
