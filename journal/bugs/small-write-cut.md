# Chaos cut a small write to a nearly empty socket

**How it showed.** A write of 10 bytes was cut just after `select` and `SIOCOUTQ` had shown room, in 18 of 20 seeds.

**Cause.** Once a byte was unsent, any write could be cut anywhere.

**Fix.** A cut leaves at least 4,608 bytes queued, which is as far as Linux lowers a buffer when memory is short, or half of a buffer that the program has set. A connection also remembers
the room that it has promised: by being writable, half of what is queued, and by `SIOCOUTQ`, all of it. A listed `short_write` still cuts where it says.

**Test.** The first of `tests/tests/whole_writes.rs`, which also wants larger writes to be cut still.

**Cost.** Chaos cuts fewer writes. The effect on the corpus of bugs was not measured.

**Found by:** an independent test with real programs.
