# A relocation that gdb ignores hid a newline from the cleaning

**How it showed.** In `debug`, a type's name in a forged file of split DWARF began a line of its own.

**Cause.** [The cleaning](section-disguised-for-gdb.md) applied every list of relocations, and gdb only a section's first. One in a second list covered the newline in our view alone.

**Fix.** An object that is not linked gets no symbols if a section of it has two lists, or one that is not `SHT_RELA`.

**Test.** `confinement.rs`: `nor_does_one_under_a_relocation_that_gdb_ignores`.

**Cost.** None for what compilers make for x86-64, unless they are asked for compact relocations.

**Found by:** not recorded.
