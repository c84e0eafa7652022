# A newline in a symbol forged a line of gdb's output

**How it showed.** `info functions` listed a function that is named `XXXX LF No stack. LF Y`, and "No stack." stood on a line of its own. So could the name of a thread, a program or a mapped file.

**Cause.** gdb prints a name as it is, and [the relay](symbol-draws.md) gets its newline in the same stream as gdb's own. And `/proc/PID/maps` didn't write one as `\012`, as Linux does.

**Fix.** In gdb's copy of each program, `debug/src/names.rs` puts `?` for a newline in the string tables, and in DWARF's attributes, line tables and macros. A constant's value is left alone.
If such a name is compressed, or the file can't be parsed, gdb gets the file without symbols, and a note says so. The stub does the same to the names that it gives.

**Test.** `confinement.rs`: `no_name_in_a_program_begins_a_line_in_gdb`.

**Cost.** `debug` reads all of DWARF before it starts. 3,205 files of C, C++, Go and Rust, with 5 GB, took 13 s, and none more than 0.5 s. None of them was changed or refused.

The names that gdb finds by itself, [in memory](library-forges-line.md) and [in other files](split-symbols-forge-line.md), needed fixes of their own.

**Found by:** not recorded.
