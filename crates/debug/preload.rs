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
    fn strlen(text: *const u8) -> usize;
    fn strncmp(one: *const u8, other: *const u8, length: usize) -> c_int;
    fn strrchr(text: *mut u8, character: c_int) -> *mut u8;
    static environ: *const *mut u8;
}

/// What gdb starts needn't load this library, but what a wrapper of gdb starts must. Every gdb asks
/// for `GDBHISTFILE` as it begins, and then this leaves the list. It is the last, after a colon.
#[unsafe(no_mangle)]
unsafe extern "C" fn getenv(name: *const u8) -> *mut u8 {
    static mut HAS_LEFT: bool = false;
    let sign = c"GDBHISTFILE".to_bytes_with_nul();
    if strncmp(name, sign.as_ptr(), sign.len()) == 0 && !HAS_LEFT {
        HAS_LEFT = true;
        let list = variable(c"LD_PRELOAD".as_ptr().cast());
        if !list.is_null() {
            strrchr(list, b':'.into()).as_mut().into_iter().for_each(|colon| *colon = 0);
        }
    }
    variable(name)
}

unsafe fn variable(name: *const u8) -> *mut u8 {
    let (length, mut entry) = (strlen(name), environ);
    while !entry.is_null() && !(*entry).is_null() {
        if strncmp(*entry, name, length) == 0 && *(*entry).add(length) == b'=' {
            return (*entry).add(length + 1);
        }
        entry = entry.add(1);
    }
    core::ptr::null_mut()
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
