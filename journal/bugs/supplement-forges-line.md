# Open: symbols that are forged across two files can forge a line

It can add text to gdb's output, but hide none. No compiler writes such files, and a stranger must get the second one onto this machine.

**How it shows.** A program takes a type's name from the strings of a supplementary file, as dwz makes them. There the same string is a constant's value, and so keeps its newline.
By reading, the same goes for a list of macros that only another file imports, and for any bytes that gdb parses otherwise than we do.

**Cause.** Each file is cleaned by itself, and only the file that uses a string tells a name from a value.

**Tried.** Built and kept: [a check of every file that gdb opens](split-symbols-forge-line.md). The script exits with 1 after it.
Not built: to replace the newlines of values too would show wrong constants in honest programs. To follow the link ourselves, and cut it if that fails, would take the symbols that gdb gets from debuginfod or the user's own folders.

**Test.** [The script](../../tests/known_bugs/trust/supplement-forges-line/run.sh).
