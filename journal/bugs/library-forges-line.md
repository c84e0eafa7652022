# Open: a newline in a name that gdb finds by itself forges a line

It is what remains of [symbol-forges-line](symbol-forges-line.md). It can add text, but hide none.

**How it shows.** A program changes a library's name in the loader's list, and `info sharedlibrary` prints it. By reading, the same goes for symbols that a program registers for generated
code, for a separate file of debugging information, and for sections that we don't parse, such as `.gnu_debugdata`.

**Cause.** gdb takes these from the guest's memory, or from a file that it opens itself, and not from the copies that are cleaned.

**Tried.** Cleaning the copies, and the names that the stub gives, which is the fix of the older bug.

**Why neither end can mend it.** The relay gets the same bytes for a forged line as for a true one. The stub gets the same request, for some bytes of memory, when gdb wants a name as when the user
prints a string, and must answer the second truly. The stub could give gdb a list of libraries of its own. That was not built: it would leave generated code, for which gdb has no such list, and to hide that from gdb takes away its symbols.

**Test.** [The script](../../tests/known_bugs/trust/library-forges-line/run.sh).
