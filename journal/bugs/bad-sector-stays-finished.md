# One bad sector stopped `verify` and every repair

**How it showed.** A sector of a trace gave `EIO`. `verify` and `sweep --verify` exited with 4 there and named no file, and the seed stayed passed.

**Cause.** Every failed read was taken for a fault of the machine.

**Fix.** `read_stored` reads once more after `EIO`, `EBADMSG` or `EUCLEAN`, and a second such error is damage to that file. Blobs, inputs and journals are read through it. A journal is salvaged around its unreadable pages, and those are never taken for a torn tail.

**Test.** `after_any_harm_and_a_second_each_seed_has_its_old_digest` in `tests/tests/damage.rs`.

**Cost.** One more read after such an error. A folder or an inode that can't be read still fails the listing of the blobs, with exit status 4.

**Found by:** an independent test of the operator's tools.
