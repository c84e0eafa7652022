# A symbol drew on the terminal through gdb (K86)

**How it showed.** A function whose name held `ESC [ 7 A` moved the cursor of whoever listed it in `debug`, and could so hide earlier lines.

**Cause.** gdb's colours, line editing and TUI use the same controls, in the same stream, so [the relay](gdb-prints-controls.md) let them all through.

**Fix.** gdb gets a copy of the terminal's description in which a secret mark stands before each control (`debug/src/screen.rs`). Readline and curses
look their controls up there. Without the mark, nothing moves the cursor back or erases: a carriage return is dropped, and the rest is spelled out.
gdb's colours have no mark, and the TUI makes a symbol's colours its own. So styles pass whoever sent them, less those that can hide text: concealing,
backgrounds, black, white, grey and colours by number.

**Test.** `confinement.rs`: `no_symbol_draws_on_the_terminal_but_a_line_can_be_edited`, and the tests of `screen.rs`.

**Cost.** Those styles are lost for gdb too. A program that is started from gdb must take its controls from the description, so a progress bar doesn't
redraw in place. It takes `infocmp` and `tic`, and without them gdb gets a pipe, with a notice.

In the TUI, a name [could still write over its own line](symbol-overwrites-line.md).

**Found by** the review that began this round of fixes (K86).
