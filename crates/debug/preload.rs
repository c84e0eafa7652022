//! A library that gdb is started with, for two ways in which a stranger's names get past the relay.
//!
//! Its TUI hands them to curses, which would obey a carriage return or a backspace. This takes the place
//! of the functions of curses that add text, and spells those two out as curses does other controls.
//!
//! And it opens files by itself, along paths that a program names. So this also takes the place of the
//! functions that open a file: `src/separate.rs` checks each stream, and no path has a newline.
//!
//! `build.rs` compiles it by itself. All here is unsafe, with the contracts of the C functions.

#![no_std]
#![allow(unsafe_op_in_unsafe_fn)]

use core::ffi::{CStr, c_int, c_void};
use core::ptr::{null, null_mut};

type Window = *mut c_void;
type Stream = *mut c_void;
type FileActions = [u64; 10];

const OK: c_int = 0;
const ERR: c_int = -1;
const RTLD_NEXT: isize = -1;
const O_ACCMODE: c_int = 3;
const O_CLOEXEC: c_int = 0o2000000;
const MFD_CLOEXEC: u32 = 1;
const SEEK_SET: c_int = 0;
const SEEK_END: c_int = 2;
const ENOENT: c_int = 2;
const EINTR: c_int = 4;
const PATH_MAX: usize = 4096;

// A wrapper of gdb, such as a shell's script, has no curses.
core::arch::global_asm!(".weak waddch, wmove");

unsafe extern "C" {
    fn waddch(window: Window, character: u32) -> c_int;
    fn wmove(window: Window, y: c_int, x: c_int) -> c_int;
    fn strlen(text: *const u8) -> usize;
    fn strncmp(one: *const u8, other: *const u8, length: usize) -> c_int;
    fn strrchr(text: *mut u8, character: c_int) -> *mut u8;
    fn strchr(text: *const u8, character: c_int) -> *const u8;
    fn snprintf(into: *mut u8, length: usize, format: *const u8, ...) -> c_int;
    fn dlsym(handle: isize, name: *const u8) -> *const c_void;
    fn readlink(path: *const u8, into: *mut u8, length: usize) -> isize;
    fn fileno(stream: Stream) -> c_int;
    fn fclose(stream: Stream) -> c_int;
    fn close(fd: c_int) -> c_int;
    fn dup3(old: c_int, new: c_int, flags: c_int) -> c_int;
    fn lseek(fd: c_int, offset: i64, whence: c_int) -> i64;
    fn memfd_create(name: *const u8, flags: u32) -> c_int;
    fn posix_spawn_file_actions_init(actions: *mut FileActions) -> c_int;
    fn posix_spawn_file_actions_adddup2(actions: *mut FileActions, old: c_int, new: c_int)
    -> c_int;
    fn posix_spawn_file_actions_destroy(actions: *mut FileActions) -> c_int;
    fn posix_spawn(
        pid: *mut c_int,
        path: *const u8,
        actions: *const FileActions,
        attributes: *const c_void,
        arguments: *const *const u8,
        environment: *const *mut u8,
    ) -> c_int;
    fn waitpid(pid: c_int, status: *mut c_int, options: c_int) -> c_int;
    fn __errno_location() -> *mut c_int;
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
        let list = variable(pointer(c"LD_PRELOAD"));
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
    null_mut()
}

fn pointer(constant: &'static CStr) -> *const u8 {
    constant.as_ptr().cast()
}

/// Defines functions of the C library, each of which calls the real one and then hands on its result.
macro_rules! wrap {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty = $after:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $kind),*) -> $result {
            let real = dlsym(RTLD_NEXT, concat!(stringify!($name), "\0").as_ptr());
            let real: unsafe extern "C" fn($($kind),*) -> $result = core::mem::transmute(real);
            $after(real($($argument),*))
        }
    )*};
}

// gdb reads programs and their symbols only through streams.
wrap! {
    open(path: *const u8, flags: c_int, mode: u32) -> c_int = |fd| on_one_line(fd, path, flags);
    open64(path: *const u8, flags: c_int, mode: u32) -> c_int = |fd| on_one_line(fd, path, flags);
    fopen(path: *const u8, mode: *const u8) -> Stream = |stream| checked(stream, path, mode);
    fopen64(path: *const u8, mode: *const u8) -> Stream = |stream| checked(stream, path, mode);
    fdopen(fd: c_int, mode: *const u8) -> Stream = |stream| checked(stream, pointer(c""), mode);
}

unsafe fn on_one_line(fd: c_int, path: *const u8, flags: c_int) -> c_int {
    if fd < 0
        || flags & O_ACCMODE != 0
        || !has_newline(path) && !has_newline(real_path(fd).as_ptr())
    {
        return fd;
    }
    close(fd);
    *__errno_location() = ENOENT;
    ERR
}

unsafe fn checked(stream: Stream, path: *const u8, mode: *const u8) -> Stream {
    if stream.is_null() || *mode != b'r' || !strchr(mode, b'+'.into()).is_null() {
        return stream;
    }
    let fd = fileno(stream);
    let real = real_path(fd);
    let is_named_well = !has_newline(path) && !has_newline(real.as_ptr());
    if is_named_well && (below_our_folder(real.as_ptr()).is_some() || put_clean_copy_at(fd)) {
        return stream;
    }
    fclose(stream);
    *__errno_location() = ENOENT;
    null_mut()
}

/// gdb prints that one too.
unsafe fn real_path(fd: c_int) -> [u8; PATH_MAX + 1] {
    let (mut link, mut path) = ([0; 32], [0; PATH_MAX + 1]);
    snprintf(link.as_mut_ptr(), link.len(), pointer(c"/proc/self/fd/%d"), fd);
    readlink(link.as_ptr(), path.as_mut_ptr(), PATH_MAX);
    path
}

/// What we have put there is clean, and the folder's own name is the user's choice.
unsafe fn below_our_folder(path: *const u8) -> Option<*const u8> {
    let folder = variable(pointer(c"TIDELOCK_FOLDER"));
    (!folder.is_null() && strncmp(path, folder, strlen(folder)) == 0)
        .then(|| path.add(strlen(folder)))
}

unsafe fn has_newline(path: *const u8) -> bool {
    !strchr(below_our_folder(path).unwrap_or(path), b'\n'.into()).is_null()
}

/// Leaves a file alone that needs no change. If the check fails, the file seems empty.
unsafe fn put_clean_copy_at(fd: c_int) -> bool {
    let arguments =
        [variable(pointer(c"TIDELOCK")).cast_const(), pointer(c"clean-for-gdb"), null()];
    if arguments[0].is_null() {
        return true;
    }
    let copy = memfd_create(pointer(c"cleaned"), MFD_CLOEXEC);
    let (mut actions, mut child, mut status) = ([0; _], 0, ERR);
    posix_spawn_file_actions_init(&mut actions);
    if posix_spawn_file_actions_adddup2(&mut actions, fd, 0) == OK
        && posix_spawn_file_actions_adddup2(&mut actions, copy, 1) == OK
        && posix_spawn(&mut child, arguments[0], &actions, null(), arguments.as_ptr(), environ)
            == OK
    {
        while waitpid(child, &mut status, 0) == ERR && *__errno_location() == EINTR {}
    }
    posix_spawn_file_actions_destroy(&mut actions);
    let is_clean = status == OK && lseek(copy, 0, SEEK_END) == 0
        || lseek(copy, 0, SEEK_SET) == 0 && dup3(copy, fd, O_CLOEXEC) == fd;
    close(copy);
    is_clean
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
