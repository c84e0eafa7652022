# `explain` took a log line for the reading of a packet

**How it showed.** A server woke, logged a line, and was stalled before its read. The place for gdb was 300 ms early.

**Cause.** Without the packet, every call after the wake-up differs.

**Fix.** For a packet with data, the place is the first read from that call on.

**Test.** `the_place_is_where_the_packet_is_read_however_often_its_reader_is_stalled` in `tests/tests/explain.rs`.

**Cost.** None.

**Found by:** an independent test of the fix to `explain`.
