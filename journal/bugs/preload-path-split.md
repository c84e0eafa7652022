# `debug` loaded a stranger's library if TMPDIR had a space in it

**How it showed.** With `TMPDIR='/tmp/my files'`, gdb ran the code in `/tmp/my`, which anybody may create.

**Cause.** [gdb's library](symbol-overwrites-line.md) lies in a private folder under TMPDIR, and the loader splits `LD_PRELOAD` at spaces and colons, and expands `$LIB`.

**Fix.** Such a path is not preloaded. The library, which now lies in the cache, is then named through a descriptor of ours in `/proc`, and a link with a random name.

**Test.** `confinement.rs`: `gdb_loads_no_library_that_is_named_by_a_part_of_the_temporary_folders_path`.

**Cost.** With such a cache, what a wrapper of gdb leaves running after `debug` gets the loader's warning that the library is missing.

**Found by:** not recorded.
