# `explain` gave a time at which the packet had not been read

**How it showed.** For one stall of Driftnet the place for gdb was 300 ms before the race. The relay was stalled when the needed packet arrived, woke, made one call, and was stalled again.

**Cause.** The place was a guess: the end of the strikes that were in force at the packet's arrival.

**Fix.** One more run keeps that packet from its receiver. The first of the receiver's calls that then goes otherwise, waits aside, is the one that read it. For that stall it is 5 µs from the race. Skipping all stalls that follow each other closely would only have been another guess, since the second may as well come after the read. The old estimate remains for a strike, and where no time is left for the run.

**Test.** `the_place_is_where_the_packet_is_read_however_often_its_reader_is_stalled` in `tests/tests/explain.rs`, and `of_four_races_among_many_hosts_one_is_found_in_an_excerpt`, unchanged.

**Cost.** One short run among some fifty.

**Found by:** the project's own test, in CI.
