# Expiry failed on a full store

**Found by:** an independent test of the tools for operators.

**How it showed.** Each `collect --expire-after` first wrote 60 MB, and so exited with 4.

**Cause.** It stored Tidelock's binary again, in case that was damaged.

**Fix.** It reads the stored one, and replaces it only if that fails. The first expiry still needs the room, since no trace may go before the binary is safe.

**Test.** `expiry_needs_no_room_for_a_build_that_the_store_has` in `tests/tests/odd_stores.rs`.

**Cost.** None.
