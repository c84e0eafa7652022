# Symbols that were forged across two files forged a line

**How it showed.** A program took a type's name from the strings of a supplementary file, as dwz makes them. There the same string was a constant's value, and so kept its newline.
The other way round, an honest supplement with a newline in a constant that only a program used had it replaced, or lost its symbols if it was compressed.

**Cause.** Each file was cleaned by itself, and only the file that uses a string tells a name from a value.

**Fix.** Each file leaves a record in gdb's folder, of the places from which it takes names and macros, and of those where it keeps a newline (`debug/src/supplement.rs`). Where two meet,
the later file has the newline replaced, or gets no symbols. A table of strings whose last has no end is refused too.

**Tests.** `confinement.rs`: `nor_does_one_that_is_taken_from_a_supplement` and the one after it. Files of dwz 0.15 were tried by hand.

**Cost.** A record for each file that has a supplement, macros, or a newline in a constant. The cleaning still rests on gdb parsing a file as we do.

**Found by:** not recorded.
