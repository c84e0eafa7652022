//! The vDSO: a shared object of one page, made here so that it is the same on every machine.
//!
//! Runtimes find its functions by symbol and version. Each function is a patched syscall site:
//! it loads the call's number and jumps to the shim, which spares every clock read a trap. In a
//! counted process it is a plain one, since the translator needs no help.

use alloc::vec::Vec;

use linux_raw_sys::general::{
    __NR_clock_getres, __NR_clock_gettime, __NR_getcpu, __NR_gettimeofday, __NR_time,
};
use tidelock_protocol::layout::SYSCALL_ENTRY;

use crate::elf::SharedObject;

const FUNCTIONS: [(&str, u32); 5] = [
    ("__vdso_clock_gettime", __NR_clock_gettime),
    ("__vdso_gettimeofday", __NR_gettimeofday),
    ("__vdso_time", __NR_time),
    ("__vdso_clock_getres", __NR_clock_getres),
    ("__vdso_getcpu", __NR_getcpu),
];

pub fn image(is_counted: bool) -> Vec<u8> {
    let functions = &FUNCTIONS.map(|(name, number)| (name, code(number, is_counted)));
    SharedObject { name: "linux-vdso.so.1", version: "LINUX_2.6", functions, is_file: false }
        .bytes()
}

fn code(number: u32, is_counted: bool) -> Vec<u8> {
    let jump: [&[u8]; 4] = [
        &[0x49, 0xbb], // mov r11, SYSCALL_ENTRY
        &SYSCALL_ENTRY.to_le_bytes(),
        &[0x48, 0x8d, 0x0d, 5, 0, 0, 0], // lea rcx, [the ret]
        &[0x41, 0xff, 0xe3],             // jmp r11
    ];
    let jump = if is_counted { Vec::new() } else { jump.concat() };
    // mov eax, number; the jump; syscall; ret
    [0xb8].into_iter().chain(number.to_le_bytes()).chain(jump).chain([0x0f, 0x05, 0xc3]).collect()
}
