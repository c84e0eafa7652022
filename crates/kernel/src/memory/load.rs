//! The half of `execve` that can't fail: filling an empty address space. The addresses are those
//! that Linux picks when randomisation is off, but shifted to the process's home if it has one.

use linux_raw_sys::general::RLIMIT_STACK;
use tidelock_protocol::home::Home;
use tidelock_protocol::layout::PAGE_BYTES;

use super::dynamic::dynamic_names;
use super::elf::Segment;
use super::growth::{MIN_STACK_BYTES, STACK_GAP_BYTES};
use super::map::install;
use super::mapping::{Mapping, VmFlags};
use super::program::{Binary, Program};
use super::stack::{self, Addresses};
use super::{HOST_BYTES, code, page_down, page_up, vdso};
use crate::platform::{Platform, Protection, Registers};
use crate::prelude::*;

/// Other mappings start at least this far down, so that the limit on the stack can be raised. The most is
/// enough for a stack to outgrow the host's memory.
const STACK_ROOM_BYTES: core::ops::RangeInclusive<u64> = 128 << 20..=HOST_BYTES + (1 << 30);
/// Interrupts enabled, and the bit that is always set.
const INITIAL_FLAGS: u64 = 0x202;

/// Loads `program` into the current thread's empty address space, and sets its registers.
pub fn load(kernel: &mut Kernel, program: Program) {
    if kernel.is_counted() {
        kernel.spaces.memory_here().is_counted = true;
        kernel.platform.start_counting();
    }
    let stack_limit = page_down(kernel.process().limits.current(RLIMIT_STACK));
    let stack_room = stack_limit
        .saturating_add(STACK_GAP_BYTES)
        .clamp(*STACK_ROOM_BYTES.start(), *STACK_ROOM_BYTES.end());
    let home = home_for(kernel, &program);
    kernel.platform.will_load(&program.path, home);
    if kernel.plan.watches_first_stores {
        kernel.platform.watch_first_stores();
    }
    let layout = home.unwrap_or(Home::FIRST);
    let (program_base, stack_top) = (layout.program_base(), layout.stack_top());
    kernel.spaces.memory_here().ceiling = stack_top - stack_room;

    let main = &program.main.image;
    let bias = match (main.movable, &program.linker) {
        (true, Some(_)) => program_base & !(main.alignment - 1),
        _ => find_bias(kernel, &program.main),
    };
    map_binary(kernel, &program.main, bias);
    // A program that sits among the libraries has no room after it for a heap.
    let heap = if main.movable && program.linker.is_none() {
        program_base
    } else {
        bias + main.extent.end
    };
    kernel.spaces.memory_here().heap = heap..heap;

    let (linker_bias, start) = match &program.linker {
        Some(linker) => {
            let linker_bias = find_bias(kernel, linker);
            map_binary(kernel, linker, linker_bias);
            let extent = &linker.image.extent;
            kernel.spaces.memory_here().linker =
                linker_bias + extent.start..linker_bias + extent.end;
            (linker_bias, linker_bias + linker.image.entry)
        }
        None => (0, bias + main.entry),
    };
    let addresses = Addresses { bias, linker_bias, vdso: map_vdso(kernel), stack_top };
    let contents = stack::build(kernel, &program, &addresses);
    let used_bytes = page_up(contents.len() as u64);
    let stack_bytes = stack_limit.clamp(used_bytes, used_bytes + MIN_STACK_BYTES);
    let mut protection = Protection::READ | Protection::WRITE;
    protection.set(Protection::EXECUTE, main.executable_stack);
    let stack =
        Mapping::zeros(protection, VmFlags::MAIN_STACK | VmFlags::GROWS_DOWN | VmFlags::SPARSE);
    install(kernel, stack_top - stack_bytes..stack_top, stack);
    let rsp = stack_top - contents.len() as u64;
    kernel.platform.write(rsp, &contents).expect("the stack was just mapped");
    kernel.context().registers =
        Registers { rsp, rip: start, flags: INITIAL_FLAGS, ..Registers::default() };
}

/// Only the scenario's own processes have one, and only for programs that may be moved.
fn home_for(kernel: &Kernel, program: &Program) -> Option<Home> {
    let place = kernel.place_in_plan(kernel.pid()).filter(|_| program.main.image.movable)?;
    let home = kernel.plan.processes[place as usize].home;
    (home == Home::FIRST || !is_sanitized(kernel.platform, program)).then_some(home)
}

/// A sanitizer's shadow memory covers only the addresses that Linux usually picks. Its runtime is
/// preloaded, or else shows among the program's dynamic names, even if it is linked in and stripped.
fn is_sanitized(platform: &dyn Platform, program: &Program) -> bool {
    const MARKS: [&[u8]; 4] =
        [b"__sanitizer_symbolize", b"san_init\0", b"san.so", b"san-x86_64.so"];
    let names = dynamic_names(platform, &program.dentry);
    let preloads = program.environment.iter().filter(|it| it.starts_with(b"LD_PRELOAD="));
    preloads.chain([&names]).any(|text| {
        let mut tails = (0..text.len()).map(|start| &text[start..]);
        tails.any(|tail| MARKS.iter().any(|mark| tail.starts_with(mark)))
    })
}

/// What to add to a binary's addresses to put it among the libraries, if it may be moved.
fn find_bias(kernel: &mut Kernel, binary: &Binary) -> u64 {
    let image = &binary.image;
    if image.movable {
        find_room(kernel, code::room_below(&binary.file), image.extent.end, image.alignment)
    } else {
        0
    }
}

fn find_room(kernel: &mut Kernel, below: u64, above: u64, alignment: u64) -> u64 {
    let space = kernel.spaces.memory_here();
    space
        .highest_room(0..space.ceiling, below, above, alignment)
        .expect("`prepare` limits the size of images")
}

fn map_binary(kernel: &mut Kernel, binary: &Binary, bias: u64) {
    for segment in &binary.image.segments {
        map_segment(kernel, &binary.file, segment, bias + segment.address);
    }
}

fn map_segment(kernel: &mut Kernel, file: &Mapping, segment: &Segment, start: u64) {
    let (file_end, end) = (start + segment.file_bytes, start + segment.memory_bytes);
    let mut zeros_start = page_down(start);
    if segment.file_bytes > 0 {
        zeros_start = page_up(file_end);
        let mapping = file
            .clone()
            .with_protection(segment.protection)
            .moved_by(start.wrapping_sub(segment.offset));
        install(kernel, page_down(start)..zeros_start, mapping);
        if end > file_end {
            // Linux, too, leaves the rest of the page as it is if the segment can't be written.
            let _ = kernel
                .platform
                .write(file_end, &[0; PAGE_BYTES as usize][..(zeros_start - file_end) as usize]);
        }
    }
    if zeros_start < end {
        install(
            kernel,
            zeros_start..page_up(end),
            Mapping::zeros(segment.protection, VmFlags::empty()),
        );
    }
}

fn map_vdso(kernel: &mut Kernel) -> u64 {
    let address = find_room(kernel, 0, PAGE_BYTES, PAGE_BYTES);
    let page = address..address + PAGE_BYTES;
    Mapping::zeros(Protection::WRITE, VmFlags::empty()).realise(kernel.platform, page.clone());
    let image = vdso::image(kernel.spaces.memory_here().is_counted);
    kernel.platform.write(address, &image).expect("the page was just mapped");
    let mapping = Mapping::zeros(Protection::READ | Protection::EXECUTE, VmFlags::VDSO);
    mapping.realise_protection(kernel.platform, page.clone());
    kernel.spaces.memory_here().set(page, mapping);
    address
}
