# A section that gdb read otherwise than we did forged a line

**How it showed.** In `debug`, a type's name began a line of its own in three forged programs.

**Cause.** [The cleaning](symbol-overwrites-line.md) saw other bytes than gdb. gdb unpacks any section of DWARF that begins with `ZLIB`, whatever its name and flags say. It reads the strings of stabs from their
place in the file, even if their section is `SHT_NOBITS`. And it relocates every file that is neither a program nor a library, such as one of the type `ET_NONE`.

**Fix.** The first kind gets no symbols, and the other two are read as gdb reads them. Links and the list of scripts are no longer relocated, nor links unpacked, since gdb does neither. That was found by reading, and has no test.

**Test.** `confinement.rs`: `nor_does_one_in_a_section_that_is_not_what_its_header_says`.

**Cost.** None. The cleaning still rests on gdb parsing a file as we do.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
