# In gdb's TUI, a symbol wrote over its own line, and over others

**How it showed.** After `tui enable`, a frame whose function is named `Y CR ABCD` was shown as `ABCD () at p.c:2`, without its number and address.
And a line of source with 120 changes of direction (U+202E) covered the nine lines below it.

**Cause.** gdb hands the name to curses, which obeys a carriage return or a backspace in its own picture of the window, so
[the relay](symbol-draws.md) never sees them. Curses gives a change of direction no room, and the relay spelled each out in six columns.

**Fix.** On a terminal, gdb is started with a library of 5 KB (`debug/preload.rs`) that takes the place of the four functions with which it adds text. They show
`^M` and `^H`, as curses does for other controls. What gdb starts doesn't inherit the library. And on a terminal the relay drops changes of direction.

**Test.** `confinement.rs`: `no_symbol_writes_over_its_line_in_the_tui`. `screen.rs`: `what_takes_no_room_in_curses_takes_none_on_the_screen`.

**Cost.** gdb's own progress bars don't redraw in place in the TUI. The library does nothing for a gdb that has curses linked in. If the folder for temporary
files is `noexec`, or has a space or a colon in its name, the loader says that it ignores the library.

**Found by:** not recorded.
