# A newline in a name that gdb took from a process's memory forged a line

**How it showed.** A program changed a library's name in the loader's list, and `info sharedlibrary` printed it. So did `info functions` for a symbol that it had registered for generated
code, or kept in `.gnu_debugdata`. [The older fix](symbol-forges-line.md) cleaned none of them.

**Cause.** gdb read these by itself, with the same requests as for a user who prints memory.

**Fix.** The stub gives gdb the list of libraries (`libraries.rs`). In gdb's copy of a program the descriptor of generated code has an address that no process can have, so the stub knows
those reads, and answers with cleaned copies (`generated.rs`). `.gnu_debugdata` is checked like any compressed section.

**Tests.** `confinement.rs`: `no_name_in_the_loaders_list_begins_a_line_in_gdb` and the one after it.

**Cost.** Without DWARF, `&__jit_debug_descriptor` shows that address. Generated code has symbols only as 64-bit ELF, or through a reader that the user loads, and up to 1 GiB of them.

[Files that gdb opens itself](split-symbols-forge-line.md) needed a fix of their own.

**Found by:** not recorded.
