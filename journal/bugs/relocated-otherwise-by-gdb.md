# gdb relocated an object in another way than the cleaning did

**How it showed.** In `debug`, a type's name in forged generated code began a line of its own. It was a constant's string, which keeps its newlines, and only gdb's result of a relocation led to it.

**Found by** a reader of [the fix before it](ignored-relocation-hides-newline.md), who suspected the first way; the others by this fix's author.

**Cause.** There were four ways. gdb writes zero for an undefined symbol, and we added the addend. It makes up addresses if no section has one. It applies no relocations for a machine that it doesn't know.
It applies those of a list with a stray byte at its end, and we applied none.

**Fix.** In gdb's copy of an object without addresses, one section gets an address. An object gets no symbols if a relocation has an addend to an undefined symbol or a symbol in an unusual section,
or if a list is for another machine or table of symbols, is compressed or has an odd size, or if there are two tables of symbols.

**Test.** `confinement.rs`: `nor_does_one_that_gdb_reaches_by_relocating_in_another_way`, in which each of the four forged a line.

**Cost.** Generated code loses its symbols, with a note, if its debugging information points into the middle of something that it doesn't define.
