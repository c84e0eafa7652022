# `bundle` read whole any file that a manifest listed

**How it showed.** A listed file of 2 GiB of holes took 2 GiB of memory.

**Cause.** Inputs were read into memory to be hashed, and to be packed.

**Fix.** Real files are hashed as streams, and large ones are packed as streams.

**Test.** `confinement.rs`: `a_reader_holds_no_bomb_in_memory`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
