# Acknowledgments could take a whole uplink

**How it showed.** A host with 100 Mbit/s down and 1 up sent nothing but acknowledgments while it downloaded. Heartbeats stopped for all of that time.

**Cause.** Data waits until the uplink's queue is short. Acknowledgments, resets and ICMP didn't, and could keep it long for ever.

**Fix.** They may overdraw the uplink's room only by as much again, once for each time that there has been room. Beyond that a connection's
acknowledgment waits for a turn, and is merged with later ones, and the other packets wait behind the turns in a queue of 1,000.

**Test.** `the_acknowledgments_of_a_download_leave_room_for_heartbeats` and `the_answers_to_a_flood_leave_room_for_heartbeats`, in
`crates/net/tests/net/links.rs`.

**Cost.** Digests change where an uplink is that busy.

**Found by** the review that began this round of fixes.
