//! The two ways in which programs report assertions: by writing to a file of a certain name, and
//! through a library of ours. Either goes into the trace at once, and so outlasts a crash.

use linux_raw_sys::general::{__NR_getrandom, __NR_prctl};
use tidelock_protocol::record::{Event, Stream};
use tidelock_protocol::world::ASSERTIONS_NAME;

use super::Dentry;
use crate::elf::SharedObject;
use crate::prelude::*;

/// The option of `prctl` by which the library reports. It needs no descriptor, path or permission.
pub const PR_REPORT_ASSERTION: u32 = u32::from_be_bytes(*b"TLAS");
/// The fourth argument of the library's `getrandom`, by which a fault knows the SDK's choices from other draws.
pub const CHOICE_MARK: u32 = u32::from_be_bytes(*b"TLCH");
const PIECE_BYTES: u64 = 64 << 10;

pub fn is_their_file(kernel: &Kernel, dentry: &Dentry) -> bool {
    kernel.plan.hears_assertions
        && dentry.path().rsplit(|&byte| byte == b'/').next() == Some(ASSERTIONS_NAME.as_bytes())
}

pub fn record(kernel: &mut Kernel, bytes: &[u8]) {
    let (process, stream) = (kernel.pid().0, Stream::Assertions);
    kernel.record_event(Event::Output { process, writer: process, stream, bytes });
    kernel.on_output(kernel.pid(), stream, bytes);
}

/// Records the caller's `length` bytes at `address` as one line.
pub fn report(kernel: &mut Kernel, address: u64, length: u64) -> Result<()> {
    for start in (0..length).step_by(PIECE_BYTES as usize) {
        let mut piece = alloc::vec![0; (length - start).min(PIECE_BYTES) as usize];
        kernel.user.read_bytes(address.wrapping_add(start), &mut piece)?;
        // JSON has a newline only between two tokens.
        piece.iter_mut().filter(|byte| **byte == b'\n').for_each(|byte| *byte = b' ');
        record(kernel, &piece);
    }
    record(kernel, b"\n");
    Ok(())
}

/// `libvoidstar.so`, with the functions of version 2 of its interface. Those for coverage ask not
/// to be called again.
pub fn library() -> Vec<u8> {
    // mov rax, value; ret
    let returns = |value: u64| [&[0x48, 0xb8][..], &value.to_le_bytes(), &[0xc3]].concat();
    // mov eax, number; syscall
    let call = |number: u32| [&[0xb8][..], &number.to_le_bytes(), &[0x0f, 0x05]].concat();
    let report: [&[u8]; 5] = [
        &[0x48, 0x89, 0xf2, 0x48, 0x89, 0xfe], // mov rdx, rsi; mov rsi, rdi
        &[0xbf],                               // mov edi, the option
        &PR_REPORT_ASSERTION.to_le_bytes(),
        &call(__NR_prctl),
        &[0xc3],
    ];
    let random: [&[u8]; 7] = [
        &[0x50, 0x48, 0x89, 0xe7],       // push rax; mov rdi, rsp
        &[0xbe, 8, 0, 0, 0, 0x31, 0xd2], // mov esi, 8; xor edx, edx
        &[0x41, 0xba],                   // mov r10d, the mark
        &CHOICE_MARK.to_le_bytes(),
        &call(__NR_getrandom),
        &[0x45, 0x31, 0xd2], // xor r10d, r10d
        &[0x58, 0xc3],       // pop rax; ret
    ];
    // lea rax, [the zeros]; ret
    let address_of_zero = [[0x48, 0x8d, 0x05, 1, 0, 0, 0, 0xc3], [0; 8]].concat();
    let functions = &[
        ("fuzz_json_data", report.concat()),
        ("fuzz_json_data_unfilterable", report.concat()),
        ("fuzz_flush", returns(0)),
        ("fuzz_get_random", random.concat()),
        ("init_coverage_module", returns(1 << 32)),
        ("notify_coverage", returns(0)),
        ("notify_coverage_v2", returns((1 << 40) - 1)),
        ("coverage_lease_generation_addr", address_of_zero),
        ("instrumentation_max_abi_version", returns(2)),
        ("instrumentation_request_abi_version", returns(2)),
        ("__sanitizer_cov_trace_pc_guard", returns(0)),
        ("__sanitizer_cov_trace_pc_guard_init", returns(0)),
        ("__sanitizer_cov_trace_pc_guard_internal", returns(0)),
        ("__sanitizer_cov_pcs_init", returns(0)),
    ];
    SharedObject { name: "libvoidstar.so", version: "TIDELOCK", functions, is_file: true }.bytes()
}
