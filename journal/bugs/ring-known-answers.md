# A fixed buffer followed `mmap`, and requests completed during `vfork`

**How it showed.** `WRITE_FIXED` sent other bytes than on Linux once something had been mapped over its buffer. A thread's requests completed while it
waited in `vfork`. (K25)

**Cause.** A registered buffer was only an address. A thread did its asynchronous work whatever it waited for.

**Fix.** The address space knows which pages are pinned. To use a buffer after any of them has been unmapped, moved, replaced or discarded stops the
run with `io_uring_enter:remapped_buffer`. Work waits until `vfork` has returned.

**Test.** `using_a_fixed_buffer_whose_pages_are_no_longer_there_stops_the_run` in `tests/tests/io_uring.rs`, and `tests/guests/io_uring_corners.c`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
