# Open: a newline in a symbol forges a line of gdb's output

**How it shows.** `info functions` lists a function that is named `XXXX LF No stack. LF Y`, and "No stack." stands on a line of its own. It can add text, but hide none.

**Cause.** gdb prints a name as it is, and [the relay](symbol-draws.md) gets its newline in the same stream as gdb's own. Those don't come from the terminal's description, so they can't bear its mark.

**Tried.** Nothing was built. No filter of the stream can tell the two apart. What is left is to give gdb copies of the programs with other names in their symbol tables and DWARF, which may be compressed.

**Test.** [The script](../../tests/known_bugs/trust/symbol-forges-line/run.sh).
