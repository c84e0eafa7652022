# gdb sent a stranger's control characters to the terminal (K86)

**How it showed.** A function whose name held `ESC ] 52` set the clipboard of whoever asked `debug` for a backtrace.

**Cause.** gdb prints symbols, types and paths as they are, and wrote straight to the user's terminal.

**Fix.** Its output passes through Tidelock. A pipe or a file gets every control character spelled out. On a terminal, gdb has a
pseudoterminal, and only what draws gets through, which its colours, line editing and TUI need. Cleaning the copies of the programs would
have missed names that are compressed, inline in DWARF, or in the guest's memory.

**Test.** `confinement.rs`: `no_symbol_commands_the_terminal_through_gdb`.

**Cost.** A program that is started from gdb, such as an editor, is filtered too. A symbol [could still draw](symbol-draws.md).

**Found by** the review that began this round of fixes (K86).
