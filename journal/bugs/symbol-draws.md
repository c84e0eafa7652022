# A symbol can draw on the terminal through gdb (K86, open)

**How it shows.** A function whose name holds `ESC [ 7 A` moves the cursor of whoever lists it in `debug`, and can so hide earlier lines.

**Cause.** gdb's colours, line editing and TUI use the same controls, in the same stream. A pipe or a file gets none of them.

**Tried.** [The relay](gdb-prints-controls.md) let every mode through, with which a name could lock the keyboard or have the terminal type reports. Now only
the modes of common terminals' descriptions pass (`no_mode_locks_the_keyboard_or_makes_the_terminal_answer`). To drop all controls would take away line editing and the TUI. A secret
description of the terminal would mark the controls of those two, but not gdb's colours, and has not been built.

**Test.** `tests/known_bugs/trust/symbol-draws/run.sh`.
