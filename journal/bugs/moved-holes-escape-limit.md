# Holes that were moved or made executable escaped a container's limit

**How it showed.** A container gave back over 8,192 small holes, moved that mapping or made it executable, and filled the holes again. It passed with 322 MiB written, under a limit of 256.

**Found by:** an independent test of [the fix for many holes](many-holes-stop-container.md).

**Cause.** Such holes become writable, and count again. But the container's room was only worked out anew after a first store, and these took none.

**Fix.** Every hole that is opened adds to the bytes that the next check takes from the room.

**Test.** `container_memory.rs`: the last two cases of `any_number_of_holes_give_memory_back_until_they_are_filled`.

**Cost.** They count from the move on, whether they are filled or not.
