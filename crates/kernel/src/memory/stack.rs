//! The stack that a program starts with. From the top down: the strings, the name of the
//! platform, sixteen random bytes, and the table of arguments, environment and auxiliary vector.

use linux_raw_sys::auxvec::*;
use tidelock_protocol::layout::PAGE_BYTES;

use super::elf::ProgramHeader;
use super::program::Program;
use crate::prelude::*;
use crate::{cpu, time};

const PLATFORM: &[u8] = b"x86_64\0";
const RANDOM_BYTES: usize = 16;
/// What Linux reports for a processor with AVX and nothing wider.
const SIGNAL_FRAME_BYTES: u64 = 1776;

/// Where the loader has put things.
pub struct Addresses {
    pub bias: u64,
    pub linker_bias: u64,
    pub vdso: u64,
    pub stack_top: u64,
}

/// Where things are on the stack.
struct Pointers {
    path: u64,
    platform: u64,
    random: u64,
}

/// Returns the bytes from the first stack pointer up to the top of the stack.
pub fn build(kernel: &mut Kernel, program: &Program, addresses: &Addresses) -> Vec<u8> {
    let mut data = vec![0; RANDOM_BYTES];
    kernel.entropy().fill(&mut data);
    data.extend_from_slice(PLATFORM);
    let mut offsets = Vec::new();
    for string in program.arguments.iter().chain(&program.environment).chain([&program.path]) {
        offsets.push(data.len() as u64);
        data.extend_from_slice(string);
        data.push(0);
    }
    data.extend_from_slice(&[0; 8]);

    let random = addresses.stack_top - data.len() as u64;
    let strings: Vec<u64> = offsets.iter().map(|offset| random + offset).collect();
    let (argument_count, path_index) = (program.arguments.len(), strings.len() - 1);
    let pointers =
        Pointers { path: strings[path_index], platform: random + RANDOM_BYTES as u64, random };
    let vector = auxiliary_vector(kernel, program, addresses, &pointers);
    let (arguments, environment) = strings[..path_index].split_at(argument_count);
    let table =
        [&[argument_count as u64], arguments, &[0], environment, &[0], vector.as_flattened()]
            .concat();

    let stack_start = (random - table.as_bytes().len() as u64) & !15;
    let mut contents = table.as_bytes().to_vec();
    contents.resize((random - stack_start) as usize, 0);
    contents.extend(&data);

    let space = kernel.spaces.memory_here();
    space.auxiliary_vector = vector;
    space.arguments = strings[0]..strings[argument_count];
    space.environment = strings[argument_count]..pointers.path;
    space.first_strings = data[offsets[0] as usize..offsets[path_index] as usize].into();
    space.executable = Some(program.dentry.clone());
    space.stack_start = stack_start;
    contents
}

fn auxiliary_vector(
    kernel: &Kernel,
    program: &Program,
    addresses: &Addresses,
    pointers: &Pointers,
) -> Vec<[u64; 2]> {
    let image = &program.main.image;
    let credentials = kernel.credentials();
    let (uid, gid) = (&credentials.uid, &credentials.gid);
    let entries = [
        (AT_SYSINFO_EHDR, addresses.vdso),
        (AT_MINSIGSTKSZ, SIGNAL_FRAME_BYTES),
        (AT_HWCAP, cpu::HWCAP),
        (AT_PAGESZ, PAGE_BYTES),
        (AT_CLKTCK, time::ticks(Span::from_secs(1))),
        (AT_PHDR, addresses.bias + image.program_headers_address),
        (AT_PHENT, size_of::<ProgramHeader>() as u64),
        (AT_PHNUM, image.program_header_count.into()),
        (AT_BASE, addresses.linker_bias),
        (AT_FLAGS, 0),
        (AT_ENTRY, addresses.bias + image.entry),
        (AT_UID, uid.real.into()),
        (AT_EUID, uid.effective.into()),
        (AT_GID, gid.real.into()),
        (AT_EGID, gid.effective.into()),
        (AT_SECURE, program.is_secure.into()),
        (AT_RANDOM, pointers.random),
        (AT_HWCAP2, cpu::HWCAP2),
        (AT_EXECFN, pointers.path),
        (AT_PLATFORM, pointers.platform),
        (AT_NULL, 0),
    ];
    entries.into_iter().map(|(key, value)| [key.into(), value]).collect()
}
