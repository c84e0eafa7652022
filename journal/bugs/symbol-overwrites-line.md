# In gdb's TUI, a symbol can write over the start of its own line (open)

**How it shows.** After `tui enable`, a frame whose function is named `Y CR ABCD` is shown as `ABCD () at p.c:2`, without its number and address.
No other line can be touched, and outside the TUI not even that.

**Cause.** gdb hands the name to curses, which obeys a carriage return or a backspace in its own picture of the window.

**Tried.** [The marked description](symbol-draws.md) stops every other control. But these two never reach the relay: it sees curses draw a line, with
the same marked controls as for any other. To refuse the TUI would take away a feature, and to refuse it only for some programs takes finding every name,
[which we can't](gdb-prints-controls.md). The fix belongs in gdb's `tui_puts`.

**Test.** `tests/known_bugs/trust/symbol-overwrites-line/run.sh`.
