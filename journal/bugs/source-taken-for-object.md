# gdb could not search a source that began with `%`

**How it showed.** `forward-search` in a grammar for Yacc said "Expression not found", with a note about its symbols.

**Cause.** [The check of gdb's files](split-symbols-forge-line.md) took it for an object in Tektronix's format, and gave gdb zeros.

**Fix.** Such a file counts as an object only if it has a record of symbols.

**Test.** `confinement.rs`: `gdb_searches_a_source_that_begins_like_an_object`.

**Cost.** None. A text that begins with `MZ` or `$$` is still taken for an object, with that note.

**Found by:** not recorded.
