//! The calls that the composer makes, and all that a program needs which has no C library and no loader.

#![allow(unsafe_code)]

use alloc::ffi::CString;
use alloc::string::String;
use alloc::vec::Vec;
use alloc::{format, vec};
use core::alloc::{GlobalAlloc, Layout};
use core::arch::{asm, global_asm};
use core::ffi::{CStr, c_char};
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

const READ: usize = 0;
const WRITE: usize = 1;
const OPEN: usize = 2;
const CLOSE: usize = 3;
const MMAP: usize = 9;
const IOCTL: usize = 16;
const ACCESS: usize = 21;
const GETDENTS64: usize = 217;
const CLOCK_GETTIME: usize = 228;
const EXIT_GROUP: usize = 231;
const PPOLL: usize = 271;
const GETRANDOM: usize = 318;

pub const O_RDWR: usize = 2;
pub const O_DIRECTORY: usize = 0o200000;
pub const ENOENT: isize = 2;
pub const ENOTDIR: isize = 20;
const CLOCK_MONOTONIC: usize = 1;
const POLLIN: i16 = 1;
const X_OK: usize = 1;
const BUFFER_BYTES: usize = 4096;
const HEAP_STEP_BYTES: usize = 256 << 10;

// The program relocates itself. It has only entries of `R_X86_64_RELATIVE`, which `DT_RELA` (7) and `DT_RELASZ` (8) locate.
global_asm!(
    ".globl _start, memcpy, memmove, memset, memcmp, bcmp, strlen, rust_eh_personality, _Unwind_Resume",
    "_start:",
    "    lea r8, [rip + __ehdr_start]; lea rax, [rip + _DYNAMIC]; xor ecx, ecx",
    "2:  cmp qword ptr [rax], 7; cmove rsi, [rax + 8]; cmp qword ptr [rax], 8; cmove rcx, [rax + 8]",
    "    add rax, 16; cmp qword ptr [rax], 0; jne 2b",
    "    add rsi, r8",
    "3:  sub rcx, 24; js 4f",
    "    mov rax, [rsi + rcx + 16]; add rax, r8; mov rdx, [rsi + rcx]; mov [r8 + rdx], rax; jmp 3b",
    "4:  mov rdi, rsp; call {start}",
    "rust_eh_personality: _Unwind_Resume: ud2",
    "memmove: cmp rdi, rsi; jbe memcpy",
    "    mov rax, rdi; mov rcx, rdx; lea rdi, [rdi + rdx - 1]; lea rsi, [rsi + rdx - 1]; std; rep movsb; cld; ret",
    "memcpy: mov rax, rdi; mov rcx, rdx; rep movsb; ret",
    "memset: mov r8, rdi; mov eax, esi; mov rcx, rdx; rep stosb; mov rax, r8; ret",
    "memcmp: bcmp: xor eax, eax; mov rcx, rdx; repe cmpsb; seta al; sbb eax, 0; ret",
    "strlen: or rax, -1",
    "5:  inc rax; cmp byte ptr [rdi + rax], 0; jne 5b; ret",
    start = sym start,
);

/// `stack` has the number of the arguments, and then their addresses.
unsafe extern "C" fn start(stack: *const usize) -> ! {
    // SAFETY: Linux has laid the stack out so, and nothing changes the strings.
    let words = unsafe {
        let words = core::slice::from_raw_parts(stack.add(1).cast::<*const c_char>(), *stack);
        Vec::from_iter(
            words.iter().skip(1).map(|&word| CStr::from_ptr(word).to_str().unwrap_or("")),
        )
    };
    crate::main(&words);
    exit(0)
}

#[panic_handler]
fn panic(info: &core::panic::PanicInfo<'_>) -> ! {
    crate::fail(&format!("the composer has a bug: {info}"))
}

/// It frees nothing: a command costs a few hundred bytes.
struct Heap {
    next: AtomicUsize,
    end: AtomicUsize,
}

#[global_allocator]
static HEAP: Heap = Heap { next: AtomicUsize::new(0), end: AtomicUsize::new(0) };

// SAFETY: There is one thread, and no address is given out twice.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let mut start = self.next.load(Relaxed).next_multiple_of(layout.align());
        if start + layout.size() > self.end.load(Relaxed) {
            let (bytes, readable_and_writable) = (layout.size().max(HEAP_STEP_BYTES), 3);
            let private_and_anonymous = 0x22;
            // SAFETY: The mapping is new.
            let mapped =
                unsafe { call(MMAP, [0, bytes, readable_and_writable, private_and_anonymous]) };
            let Ok(address) = mapped else { return core::ptr::null_mut() };
            start = address;
            self.end.store(start + bytes, Relaxed);
        }
        self.next.store(start + layout.size(), Relaxed);
        start as *mut u8
    }

    unsafe fn dealloc(&self, _: *mut u8, _: Layout) {}
}

/// Returns the result, or the errno. The arguments must be valid for the call, and any further ones are 0.
unsafe fn call(number: usize, [first, second, third, fourth]: [usize; 4]) -> Result<usize, isize> {
    let result: isize;
    // SAFETY: The caller has seen to that.
    unsafe {
        asm!(
            "syscall",
            inlateout("rax") number => result,
            in("rdi") first, in("rsi") second, in("rdx") third, in("r10") fourth, in("r8") 0, in("r9") 0,
            out("rcx") _, out("r11") _,
        );
    }
    usize::try_from(result).map_err(|_| -result)
}

fn with_nul(text: &str) -> CString {
    CString::new(text).unwrap_or_default()
}

pub fn exit(status: u8) -> ! {
    loop {
        // SAFETY: It takes no address.
        _ = unsafe { call(EXIT_GROUP, [status.into(), 0, 0, 0]) };
    }
}

pub fn write_line(fd: usize, text: &str) {
    let line = format!("{text}\n");
    let mut rest = line.as_bytes();
    // SAFETY: `rest` is readable.
    while let Ok(count @ 1..) = unsafe { call(WRITE, [fd, rest.as_ptr() as usize, rest.len(), 0]) }
        && count < rest.len()
    {
        rest = &rest[count..];
    }
}

pub fn random() -> u64 {
    let mut number = 0_u64;
    // SAFETY: `number` has room.
    _ = unsafe { call(GETRANDOM, [&raw mut number as usize, size_of::<u64>(), 0, 0]) };
    number
}

pub fn monotonic_ns() -> u64 {
    let mut time = [0_u64; 2];
    // SAFETY: `time` is a `timespec`.
    _ = unsafe { call(CLOCK_GETTIME, [CLOCK_MONOTONIC, &raw mut time as usize, 0, 0]) };
    time[0] * 1_000_000_000 + time[1]
}

pub fn is_executable(path: &str) -> bool {
    let path = with_nul(path);
    // SAFETY: `path` ends with a NUL.
    unsafe { call(ACCESS, [path.as_ptr() as usize, X_OK, 0, 0]) }.is_ok()
}

/// Waits until some of the `files` are readable, and returns the place of the first of them.
pub fn poll<'a>(files: impl Iterator<Item = &'a File>, timeout_ns: u64) -> Option<usize> {
    #[repr(C)]
    struct PollFd(i32, i16, i16);

    let mut all = Vec::from_iter(files.map(|file| PollFd(file.0 as i32, POLLIN, 0)));
    let mut timeout = [timeout_ns / 1_000_000_000, timeout_ns % 1_000_000_000];
    // SAFETY: `all` has so many entries, and `timeout` is a `timespec`.
    _ = unsafe {
        call(PPOLL, [all.as_mut_ptr() as usize, all.len(), &raw mut timeout as usize, 0])
    };
    all.iter().position(|&PollFd(.., events)| events != 0)
}

pub struct File(usize);

impl File {
    pub fn open(path: &str, flags: usize) -> Result<Self, isize> {
        let path = with_nul(path);
        // SAFETY: `path` ends with a NUL.
        unsafe { call(OPEN, [path.as_ptr() as usize, flags, 0, 0]) }.map(Self)
    }

    /// Makes an `ioctl` that takes a list like that of `execve`.
    pub fn take_words(&self, request: u32, words: &[&str]) -> Result<usize, isize> {
        let words = Vec::from_iter(words.iter().map(|word| with_nul(word)));
        let list = Vec::from_iter(words.iter().map(|word| word.as_ptr() as usize).chain([0]));
        // SAFETY: Each word ends with a NUL, and the list with a null pointer.
        unsafe { call(IOCTL, [self.0, request as usize, list.as_ptr() as usize, 0]) }
    }

    /// Returns what one `read` gives.
    pub fn read(&self) -> Result<Vec<u8>, isize> {
        self.fill(READ)
    }

    fn fill(&self, number: usize) -> Result<Vec<u8>, isize> {
        let mut buffer = [0_u8; BUFFER_BYTES];
        // SAFETY: `buffer` has room.
        let count = unsafe { call(number, [self.0, &raw mut buffer as usize, BUFFER_BYTES, 0]) }?;
        Ok(buffer[..count].into())
    }

    /// Returns the names in a directory, in order, but for those that begin with a dot.
    pub fn names(&self) -> Result<Vec<String>, isize> {
        const LENGTH_OFFSET: usize = 16;
        const NAME_OFFSET: usize = 19;

        let mut names: Vec<String> = vec![];
        while let mut entries @ [_, ..] = &self.fill(GETDENTS64)?[..] {
            while let Some(&[low, high, ..]) = entries.get(LENGTH_OFFSET..) {
                let name = CStr::from_bytes_until_nul(&entries[NAME_OFFSET..]).unwrap_or_default();
                let name = String::from(name.to_string_lossy());
                if !name.starts_with('.') {
                    names.insert(names.partition_point(|other| *other < name), name);
                }
                entries = &entries[u16::from_le_bytes([low, high]).into()..];
            }
        }
        Ok(names)
    }
}

impl Drop for File {
    fn drop(&mut self) {
        // SAFETY: It takes no address.
        _ = unsafe { call(CLOSE, [self.0, 0, 0, 0]) };
    }
}
