# A packed run listed inputs that only a given-up attempt had read

**How it showed.** A wild pointer made a packed neighbour read a file, and the run [began again](pack-far-pointer.md) unpacked, where nobody read it. The digest was right, but the manifest listed the file.
So `bundle` packed it, and `replay` exited with 2 once it had changed.

**Cause.** All attempts shared one record of what guests had asked.

**Fix.** What an attempt has asked is forgotten when it is given up.

**Test.** `a_file_that_only_a_given_up_attempt_has_looked_at_is_no_input` in `packing.rs`.

**Cost.** The next attempt reads and hashes its files again.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
