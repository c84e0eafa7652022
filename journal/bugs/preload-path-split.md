# `debug` loaded a stranger's library if TMPDIR had a space in it

**How it showed.** With `TMPDIR='/tmp/my files'`, gdb ran the code in `/tmp/my`, which anybody may create.

**Cause.** [gdb's library](symbol-overwrites-line.md) lies in a private folder under TMPDIR, and the loader splits `LD_PRELOAD` at spaces and colons, and expands `$LIB`.

**Fix.** Such a path is not preloaded. gdb then gets no terminal, and a notice says why.

**Test.** `confinement.rs`: `gdb_loads_no_library_that_is_named_by_a_part_of_the_temporary_folders_path`.

**Cost.** No line editing or TUI with such a TMPDIR.
