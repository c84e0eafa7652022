//! A library that gdb is started with. Its TUI hands a stranger's names to curses, which would obey a
//! carriage return or a backspace before the relay sees anything. This takes the place of the
//! functions of curses that add text, and spells those two out as curses does other controls.
//!
//! `build.rs` compiles it by itself. All here is unsafe, with the contracts of the C functions.

#![no_std]
#![allow(unsafe_op_in_unsafe_fn)]

use core::ffi::{c_int, c_void};

type Window = *mut c_void;

const OK: c_int = 0;
const ERR: c_int = -1;

// A wrapper of gdb, such as a shell's script, has no curses.
core::arch::global_asm!(".weak waddch, wmove");

unsafe extern "C" {
    fn waddch(window: Window, character: u32) -> c_int;
    fn wmove(window: Window, y: c_int, x: c_int) -> c_int;
    fn getenv(name: *const u8) -> *mut u8;
    fn strrchr(text: *mut u8, character: c_int) -> *mut u8;
}

#[used]
#[unsafe(link_section = ".init_array")]
static AT_START: unsafe extern "C" fn() = leave_the_environment;

/// What gdb starts needn't load this. It is the last in the list, after a colon.
unsafe extern "C" fn leave_the_environment() {
    // The compiler would take a function's address to be more than null.
    let has_curses = core::hint::black_box(waddch as *const () as usize) != 0;
    let list = getenv(c"LD_PRELOAD".as_ptr().cast());
    if has_curses && !list.is_null() {
        strrchr(list, b':'.into()).as_mut().into_iter().for_each(|colon| *colon = 0);
    }
}

/// A negative length means all.
#[unsafe(no_mangle)]
unsafe extern "C" fn waddnstr(window: Window, text: *const u8, length: c_int) -> c_int {
    let add = |byte: u8| waddch(window, byte.into()) == OK;
    let mut bytes = (0..length as usize).map(|at| *text.add(at)).take_while(|&byte| byte != 0);
    let show =
        |byte| if matches!(byte, b'\r' | 8) { add(b'^') && add(byte | 64) } else { add(byte) };
    if !text.is_null() && bytes.all(show) { OK } else { ERR }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn waddstr(window: Window, text: *const u8) -> c_int {
    waddnstr(window, text, -1)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mvwaddnstr(
    to: Window,
    y: c_int,
    x: c_int,
    text: *const u8,
    n: c_int,
) -> c_int {
    if wmove(to, y, x) == OK { waddnstr(to, text, n) } else { ERR }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mvwaddstr(window: Window, y: c_int, x: c_int, text: *const u8) -> c_int {
    mvwaddnstr(window, y, x, text, -1)
}

#[panic_handler]
fn never(_: &core::panic::PanicInfo) -> ! {
    loop {}
}
