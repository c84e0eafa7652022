//! `stat`, `statm` and `status`: a process or a thread summed up, as `ps` reads it.

use linux_raw_sys::general::{RLIMIT_RSS, RLIMIT_SIGPENDING};
use tidelock_protocol::layout::USER_END;

use super::{Subject, line, sys};
use crate::file::terminal;
use crate::filesystem::device::FIRST_TERMINAL;
use crate::memory::{AddressSpace, Mapping, VmFlags};
use crate::platform::Protection;
use crate::prelude::*;
use crate::process::usage;
use crate::schedule::Counters;
use crate::signal::SignalSet;
use crate::task::{Ids, Process};
use crate::time::{self, Clock};

impl Subject {
    /// All that is mapped, and what counts as resident.
    fn memory_bytes(self, kernel: &mut Kernel) -> Result<(u64, u64)> {
        let memory = self.measured_memory(kernel)?;
        Ok(memory.map_or((0, 0), |memory| (memory.mapped_bytes(), memory.resident_bytes())))
    }

    fn state(self, kernel: &Kernel) -> Result<&'static str, Errno> {
        Ok(match kernel.scheduler.get(self.tid) {
            None => "Z (zombie)",
            Some(context) if context.is_suspended() && self.process(kernel)?.is_stopped => {
                "T (stopped)"
            }
            Some(context) if context.is_blocked() => "S (sleeping)",
            Some(_) => "R (running)",
        })
    }
}

fn thread_count(process: &Process) -> u32 {
    process.threads.len() as u32 + u32::from(process.ended_main_thread.is_some())
}

pub fn statm(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    let (mapped, resident) = subject.memory_bytes(kernel)?;
    line(format_args!("{} {1} 0 0 0 {1} 0", mapped >> 12, resident >> 12))
}

/// A thread's time on a processor, and its slices. Its time in the run queue is not counted.
pub fn schedstat(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    let used = usage::of_thread(kernel, subject.tid);
    line(format_args!("{} 0 {}", used.time.as_nanos(), used.counters.switches() + 1))
}

/// That of a process includes the children that it has waited for. Every file is in the page cache.
pub fn io(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    let mut used = usage::of_thread(kernel, subject.tid);
    if let Some(process) = kernel.tasks.process(subject.pid).filter(|_| !subject.is_thread) {
        used = usage::of_process(kernel, subject.pid);
        used += process.children;
    }
    let Counters { reads, writes, disk_bytes, .. } = used.counters;
    line(format_args!(
        "rchar: {}\nwchar: {}\nsyscr: {}\nsyscw: {}\nread_bytes: 0\nwrite_bytes: {disk_bytes}\n\
         cancelled_write_bytes: 0",
        reads.bytes, writes.bytes, reads.calls, writes.calls,
    ))
}

/// The call in which a thread is blocked, with its arguments, stack pointer and program counter.
pub fn syscall(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    let Some(context) = kernel.scheduler.get(subject.tid) else { return line("-1 0x0 0x0") };
    let place = format!("{:#x} {:#x}", context.registers.rsp, context.registers.rip);
    let is_at_rest = context.is_blocked() || context.is_suspended() || subject.tid == kernel.tid();
    match context.call() {
        Some(call) if is_at_rest => {
            let arguments = call.arguments.map(|argument| format!(" {argument:#x}")).concat();
            line(format_args!("{}{arguments} {place}", call.number))
        }
        None if context.is_suspended() => line(format_args!("-1 {place}")),
        _ => line("running"),
    }
}

/// The signals that the process ignores, and those that it catches.
fn dispositions(process: &Process) -> (u64, u64) {
    SignalSet(u64::MAX).members().fold((0, 0), |(ignored, caught), signal| {
        let bit = |is_set: bool| u64::from(is_set) << (signal.number() - 1);
        (
            ignored | bit(process.signals.ignores(signal)),
            caught | bit(process.signals.fate(signal).is_none()),
        )
    })
}

pub fn stat(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    let (mapped, resident) = subject.memory_bytes(kernel)?;
    let (process, thread) = (subject.process(kernel)?, subject.thread(kernel)?);
    let (ignored, caught) = dispositions(process);
    let clock = if subject.is_thread {
        Clock::ThreadCpu(subject.tid)
    } else {
        Clock::ProcessCpu(subject.pid)
    };
    let mut fields = [0_i128; 53];
    let mut set =
        |first: usize, values: &[i128]| fields[first..][..values.len()].copy_from_slice(values);
    let (scheduling, wide) = (&thread.scheduling, i128::from);
    // The indices are the numbers that proc_pid_stat(5) gives the fields.
    let shown = |pid: Pid| kernel.view().show(pid.0).into();
    set(4, &[shown(process.parent), shown(process.group), shown(process.session), 0, -1]);
    if let Some((number, foreground)) = terminal::controlling(&kernel.terminals, process) {
        set(7, &[(FIRST_TERMINAL + number).into(), shown(foreground)]);
    }
    set(10, &[usage::of_process(kernel, subject.pid).faults, process.children.faults].map(wide));
    set(14, &[time::ticks(kernel.clock(clock)), 0, time::ticks(process.children.time)].map(wide));
    set(18, &[(20 + scheduling.nice).into(), scheduling.nice.into(), thread_count(process).into()]);
    set(
        22,
        &[time::ticks(process.started), mapped, resident >> 12, process.limits.current(RLIMIT_RSS)]
            .map(wide),
    );
    set(
        31,
        &[thread.signals.pending.set().0, thread.signals.mask.0, ignored, caught]
            .map(|set| wide(set & 0x7fff_ffff)),
    );
    let exit_signal = process.exit_signal.map_or(0, |signal| signal.number().into());
    set(
        38,
        &[exit_signal, scheduling.cpu(), scheduling.priority, scheduling.policy].map(i128::from),
    );
    if let Ok(AddressSpace { heap, arguments, environment, stack_start, .. }) =
        subject.memory(kernel)
    {
        set(28, &[wide(*stack_start)]);
        set(
            47,
            &[heap.start, arguments.start, arguments.end, environment.start, environment.end]
                .map(wide),
        );
    }
    let rest: String = fields[4..].iter().map(|field| format!(" {field}")).collect();
    let (head, tail) = (
        format!("{} (", kernel.view().show(subject.tid.0)),
        format!(") {}{rest}\n", &subject.state(kernel)?[..1]),
    );
    Ok([head.as_bytes(), thread.name.text(), tail.as_bytes()].concat())
}

pub fn status(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    let (mapped, resident) = subject.memory_bytes(kernel)?;
    let (process, thread) = (subject.process(kernel)?, subject.thread(kernel)?);
    let (ignored, caught) = dispositions(process);
    let (who, capabilities) = (&thread.credentials, &thread.credentials.capabilities);
    let ids =
        |ids: Ids| format!("{}\t{}\t{}\t{}", ids.real, ids.effective, ids.saved, ids.filesystem);
    let (size, bits) =
        (|bytes: u64| format!("{:>8} kB", bytes >> 10), |bits: u64| format!("{bits:016x}"));
    let number = |number: u32| format!("{number}");
    let shown = |id: u32| number(kernel.view().show(id));
    let may_use = |cpu: u32| thread.scheduling.affinity.allows(cpu);
    let highest_fd = process.descriptors.iter().last().map_or(0, |(fd, _)| fd.0 as u32);
    let table_size = (highest_fd + 1).next_power_of_two().max(64);
    let (memory, counters) =
        (subject.memory(kernel).ok(), usage::of_thread(kernel, subject.tid).counters);
    let size_of_all = |counts: &dyn Fn(&Mapping) -> bool| {
        size(memory.map_or(0, |memory| memory.bytes_where(0..USER_END, counts)))
    };
    // Whether code is the program's own, or else a library's.
    let is_own_code = |mapping: &Mapping| {
        let file = mapping.dentry().filter(|_| mapping.protection.contains(Protection::EXECUTE))?;
        Some(memory?.executable.as_ref()?.is_same_file(file))
    };
    let rows = [
        ("Umask", format!("{:04o}", subject.fs_context(kernel)?.umask)),
        ("State", subject.state(kernel)?.into()),
        ("Tgid", shown(subject.pid.0)),
        ("Ngid", number(0)),
        ("Pid", shown(subject.tid.0)),
        ("PPid", shown(process.parent.0)),
        ("TracerPid", number(0)),
        ("Uid", ids(who.uid)),
        ("Gid", ids(who.gid)),
        ("FDSize", number(if process.is_zombie() { 0 } else { table_size })),
        ("Groups", who.groups.iter().map(|group| format!("{group} ")).collect()),
        ("NStgid", shown(subject.pid.0)),
        ("NSpid", shown(subject.tid.0)),
        ("NSpgid", shown(process.group.0)),
        ("NSsid", shown(process.session.0)),
        ("VmPeak", size(memory.map_or(0, |memory| memory.peak_mapped_bytes))),
        ("VmSize", size(mapped)),
        ("VmLck", size_of_all(&|it| it.vm_flags.contains(VmFlags::LOCKED))),
        ("VmPin", size(0)),
        ("VmHWM", size(memory.map_or(0, AddressSpace::peak_resident_bytes))),
        ("VmRSS", size(resident)),
        ("RssAnon", size(resident)),
        ("RssFile", size(0)),
        ("RssShmem", size(0)),
        ("VmData", size(memory.map_or(0, |memory| memory.committed_bytes()))),
        ("VmStk", size_of_all(&|it| it.vm_flags.contains(VmFlags::MAIN_STACK))),
        ("VmExe", size_of_all(&|it| is_own_code(it) == Some(true))),
        ("VmLib", size_of_all(&|it| is_own_code(it) == Some(false))),
        ("VmPTE", size((resident / 512).next_multiple_of(4096))),
        ("VmSwap", size(0)),
        ("HugetlbPages", size(0)),
        ("CoreDumping", number(0)),
        ("THP_enabled", number((!process.are_huge_pages_off).into())),
        ("Threads", number(thread_count(process))),
        (
            "SigQ",
            format!(
                "{}/{}",
                crate::signal::queued_for(&kernel.tasks, who.uid.real),
                process.limits.current(RLIMIT_SIGPENDING)
            ),
        ),
        ("SigPnd", bits(thread.signals.pending.set().0)),
        ("ShdPnd", bits(process.signals.pending.set().0)),
        ("SigBlk", bits(thread.signals.mask.0)),
        ("SigIgn", bits(ignored)),
        ("SigCgt", bits(caught)),
        ("CapInh", bits(capabilities.inheritable)),
        ("CapPrm", bits(capabilities.permitted)),
        ("CapEff", bits(capabilities.effective)),
        ("CapBnd", bits(capabilities.bounding)),
        ("CapAmb", bits(capabilities.ambient)),
        ("NoNewPrivs", number(who.has_no_new_privileges.into())),
        ("Seccomp", number(thread.sandbox.mode())),
        ("Seccomp_filters", number(thread.sandbox.filters().len() as u32)),
        ("Speculation_Store_Bypass", "not vulnerable".into()),
        ("SpeculationIndirectBranch", "not affected".into()),
        ("Cpus_allowed", sys::mask(kernel, may_use)),
        ("Cpus_allowed_list", sys::list(kernel, may_use)),
        ("Mems_allowed", "00000001".into()),
        ("Mems_allowed_list", number(0)),
        ("voluntary_ctxt_switches", format!("{}", counters.voluntary_switches)),
        ("nonvoluntary_ctxt_switches", format!("{}", counters.involuntary_switches)),
    ];
    let is_of_the_living = |name: &str| {
        ["Umask", "Vm", "Rss", "Hugetlb", "Core", "THP"].iter().any(|it| name.starts_with(it))
    };
    let mut text = b"Name:\t".to_vec();
    for &byte in thread.name.text() {
        match byte {
            b'\n' | b'\\' => text.extend(byte.escape_ascii()),
            _ => text.push(byte),
        }
    }
    text.push(b'\n');
    for (name, value) in rows.iter().filter(|it| !(process.is_zombie() && is_of_the_living(it.0))) {
        text.extend(format!("{name}:\t{value}\n").bytes());
    }
    Ok(text)
}
