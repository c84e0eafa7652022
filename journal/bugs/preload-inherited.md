# What gdb started could load a library from a path that was free for anybody

**How it showed.** In a gdb without curses, `shell echo $LD_PRELOAD` named [our library](symbol-overwrites-line.md). So did all that a wrapper of gdb started.
The library's folder in `/tmp` goes when `debug` ends, and another user could then put a library there for whatever lived on.

**Cause.** The library left the environment only in a process that had curses, which it took for gdb.

**Fix.** It leaves when it is asked for `GDBHISTFILE`, as every gdb does at its start. And it lies in the user's cache, so a wrapper or a static gdb passes on only a path that stays ours.

**Test.** `confinement.rs`: `only_a_wrapper_of_gdb_passes_on_the_library_and_nobody_else_can_take_its_path`. By hand with Debian's `gdb-minimal`.

**Cost.** It is now the cache's path, and not TMPDIR, that may have [no space in it](preload-path-split.md).

**Found by:** not recorded.
