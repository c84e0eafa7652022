# Open: a newline in a file that gdb opens itself forges a line

It can add text, but hide none.

**How it shows.** A program names a file of split DWARF, which gdb opens on this machine, and a type in it has a newline in its name. A stranger must get that file there too, say in the run's folder.
By reading, the same goes for the other links to debugging information, for CTF, for a vDSO or an interpreter's name that a process has overwritten, and for a forged load address that cancels the tag of `generated.rs`.

**Cause.** gdb prints a name as it is, and the relay gets the same bytes for a forged line as for a true one. So each way by which a name reaches gdb needs a fix of its own.

**Tried.** Built and kept: cleaning [the programs](symbol-forges-line.md), and [the list of libraries and the symbols of generated code](library-forges-line.md). The script exits with 1 after all of them.
Not built: a check of the separate files. They are no inputs of the run, and gdb seeks them along paths that the user can change while it runs. To cut the links would take the symbols from a user's own split build.

**Test.** [The script](../../tests/known_bugs/trust/split-symbols-forge-line/run.sh).
