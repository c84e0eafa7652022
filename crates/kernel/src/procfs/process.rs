//! `/proc/PID`, as proc_pid(5) and its neighbours describe it.

use linux_raw_sys::general::*;
use tidelock_protocol::layout::PAGE_BYTES;

use super::Shape::{self, *};
use super::{Series, Subject, Table, line, machine, namespaces, network, notes, pagemap, summary};
use crate::filesystem::{self, Dentry, FsContext};
use crate::memory::{self, AddressSpace, page_down};
use crate::prelude::*;
use crate::task::{Limits, Name, Process, Thread};

/// What is the same for every process and thread.
const COMMON: Table = &[
    ("cgroup", Fixed("0::/")),
    ("coredump_filter", notes::CORE_DUMP_FILTER),
    ("cpuset", Fixed("/")),
    ("gid_map", IDENTITY_MAP),
    ("io", Mode(0o400, &Private(&Composed(summary::io)))),
    ("mountinfo", Composed(machine::mount_details)),
    ("mounts", Composed(machine::mounts)),
    ("net", Dir(network::TABLES)),
    ("oom_score", Composed(notes::oom_score)),
    ("oom_score_adj", notes::OOM_SCORE_ADJ),
    ("uid_map", IDENTITY_MAP),
    ("loginuid", notes::LOGIN_UID),
    ("mountstats", Mode(0o400, &Private(&Composed(machine::mount_statistics)))),
    ("ns", Mode(0o511, &Dir(namespaces::LINKS))),
    ("oom_adj", notes::OOM_ADJ),
    ("projid_map", IDENTITY_MAP),
    ("sessionid", Composed(|_, _| Ok(b"4294967295".into()))),
    (
        "setgroups",
        Control(|_, _| line("allow"), |_, _, text| refuse(text.trim_ascii() != b"allow")),
    ),
    // Linux says this whenever it can't name the function in which a thread sleeps.
    ("wchan", Composed(|_, _| Ok(b"0".into()))),
    ("", Lacking("clear_refs map_files mem")),
];

/// What a process and its threads both have, and then the entries that are given.
macro_rules! task {
    ($($more:expr),*) => {Dir(&[
        ("auxv", Mode(0o400, &Private(&Composed(|kernel, subject| Ok(subject.memory(kernel).map(|memory| memory.auxiliary_vector.as_bytes().into()).unwrap_or_default()))))),
        ("children", Composed(children)),
        ("cmdline", Composed(command_line)),
        ("comm", Control(|kernel, subject| Ok([subject.thread(kernel)?.name.text(), b"\n"].concat()), rename)),
        ("cwd", Private(&Jump(|kernel, subject| Ok(subject.living(kernel)?.fs_context(kernel)?.directory)))),
        ("environ", Mode(0o400, &Private(&Composed(|kernel, subject| Ok(subject.strings(kernel)?.1))))),
        ("exe", Private(&Jump(|kernel, subject| Ok(subject.memory(kernel)?.executable.clone().ok_or(Errno::ENOENT)?)))),
        ("fd", Mode(0o500, &Dir(&[("", Each(DESCRIPTORS, &Private(&Jump(open_dentry))))]))),
        ("fdinfo", Private(&Dir(&[("", Each(DESCRIPTORS, &Composed(descriptor_details)))]))),
        ("limits", Composed(|kernel, subject| limits(&subject.process(kernel)?.limits))),
        ("maps", Private(&Composed(|kernel, subject| Ok(subject.memory(kernel).map(AddressSpace::listing).unwrap_or_default())))),
        ("root", Private(&Jump(|kernel, subject| Ok(subject.living(kernel)?.fs_context(kernel)?.root)))),
        ("smaps", Private(&Composed(mapping_details))),
        ("stat", Composed(summary::stat)),
        ("statm", Composed(summary::statm)),
        ("status", Composed(summary::status)),
        ("numa_maps", Private(&Composed(mapping_policies))),
        ("pagemap", Mode(0o400, &Private(&Window(pagemap::read)))),
        ("personality", Mode(0o400, &Private(&Composed(|kernel, subject| line(format_args!("{:08x}", subject.process(kernel)?.personality)))))),
        ("schedstat", Composed(summary::schedstat)),
        ("smaps_rollup", Private(&Composed(mapping_totals))),
        ("syscall", Mode(0o400, &Private(&Composed(summary::syscall)))),
        ("timerslack_ns", notes::TIMER_SLACK),
        ("", Rows(COMMON)),
        $($more),*
    ])};
}

pub static PROCESS: Shape = task![("task", Dir(&[("", Each(THREADS, &THREAD))]))];
static THREAD: Shape = task![];

/// Process 1 is built in, and runs no program.
pub static INIT: Shape = Dir(&[
    ("", Rows(COMMON)),
    ("", Rows(OF_INIT)),
    ("task", Dir(&[("1", Dir(&[("", Rows(COMMON)), ("", Rows(OF_INIT))]))])),
]);

const OF_INIT: Table = &[
    ("fd", Mode(0o500, &Dir(&[("", Each(DESCRIPTORS, &Private(&Jump(open_dentry))))]))),
    ("cmdline", Composed(|_, _| Ok(b"init\0".into()))),
    ("comm", Control(|_, _| line("init"), |_, _, _| Err(Errno::EINVAL.into()))),
    ("environ", Mode(0o400, &Private(&Fixed("")))),
    ("limits", Composed(|kernel, _| limits(&kernel.tasks.init_limits()))),
    ("maps", Private(&Fixed(""))),
    ("smaps", Private(&Fixed(""))),
    (
        "stat",
        Composed(|_, _| {
            line(format_args!("1 (init) S 0 1 1 0 -1 0 0 0 0 0 0 0 0 0 20 0 1{}", " 0".repeat(32)))
        }),
    ),
    ("statm", Fixed("0 0 0 0 0 0 0")),
    (
        "status",
        Fixed(
            "Name:\tinit\nState:\tS (sleeping)\nTgid:\t1\nPid:\t1\nPPid:\t0\nUid:\t0\t0\t0\t0\nGid:\t0\t0\t0\t0\nThreads:\t1",
        ),
    ),
    ("cwd", Private(&Link(|_, _| Ok(b"/".into())))),
    ("root", Private(&Link(|_, _| Ok(b"/".into())))),
    // As for a thread of the kernel.
    ("exe", Private(&Link(|_, _| Err(Errno::ENOENT.into())))),
    ("fdinfo", Private(&Dir(&[]))),
    ("auxv", Mode(0o400, &Private(&Fixed("")))),
    ("numa_maps", Private(&Fixed(""))),
    ("personality", Mode(0o400, &Private(&Fixed("00000000")))),
    ("schedstat", Fixed("0 0 0")),
    ("smaps_rollup", Private(&Fixed(""))),
    ("", Lacking("children pagemap syscall timerslack_ns")),
];

const IDENTITY_MAP: Shape =
    Control(|_, _| line("         0          0 4294967295"), |_, _, _| refuse(true));

/// The first user namespace can't be changed.
fn refuse(is_change: bool) -> Result<()> {
    if is_change { Err(Errno::EPERM.into()) } else { Ok(()) }
}

impl Subject {
    pub(super) fn process(self, kernel: &Kernel) -> Result<&Process, Errno> {
        kernel.tasks.process(self.pid).ok_or(Errno::ESRCH)
    }

    pub(super) fn fs_context(self, kernel: &Kernel) -> Result<FsContext, Errno> {
        self.process(kernel).map(|_| kernel.filesystem.context(self.pid).clone())
    }

    pub(super) fn thread(self, kernel: &Kernel) -> Result<&Thread, Errno> {
        kernel.tasks.thread_or_zombie(self.tid).ok_or(Errno::ESRCH)
    }

    pub(super) fn living(self, kernel: &Kernel) -> Result<Self, Errno> {
        if self.process(kernel)?.is_zombie() { Err(Errno::ENOENT) } else { Ok(self) }
    }

    pub(super) fn space(self, kernel: &Kernel) -> Result<SpaceId, Errno> {
        let context =
            self.process(kernel)?.threads.iter().find_map(|&tid| kernel.scheduler.get(tid));
        Ok(context.ok_or(Errno::ENOENT)?.space())
    }

    pub(super) fn memory(self, kernel: &Kernel) -> Result<&AddressSpace, Errno> {
        Ok(kernel.spaces.memory(self.space(kernel)?))
    }

    /// Its memory, with the resident pages up to date, unless it has none. The call may block for that.
    pub(super) fn measured_memory(self, kernel: &mut Kernel) -> Result<Option<&AddressSpace>> {
        if let Ok(space) = self.space(kernel) {
            memory::update_residency(kernel, space)?;
        }
        Ok(self.memory(kernel).ok())
    }

    /// The arguments and the environment, as they are now. Only the caller's memory is within
    /// reach, so for those of another the call blocks until they have been fetched.
    fn strings(self, kernel: &mut Kernel) -> Result<(Vec<u8>, Vec<u8>)> {
        struct IsFetched(bool);
        let Ok(space) = self.space(kernel) else { return Ok(Default::default()) };
        kernel.with_state(
            |_| Ok(IsFetched(false)),
            |kernel, IsFetched(is_fetched)| {
                if space == kernel.spaces.here() {
                    fetch_strings(kernel);
                } else if !core::mem::replace(is_fetched, true) {
                    kernel.spaces.do_in(space, fetch_strings);
                    kernel.wake_at(kernel.now);
                    return Err(Error::Block(Interruption::Killable));
                }
                let [arguments, environment] = &kernel.spaces.memory(space).strings;
                Ok((arguments.to_vec(), environment.to_vec()))
            },
        )
    }
}

/// Each ends at the first page that can't be read.
fn fetch_strings(kernel: &mut Kernel) {
    let memory = kernel.spaces.memory_here();
    memory.strings = [&memory.arguments, &memory.environment].map(|place| {
        let mut bytes = Vec::new();
        for page in (page_down(place.start)..place.end).step_by(PAGE_BYTES as usize) {
            let start = page.max(place.start);
            let mut piece = vec![0; (place.end.min(page + PAGE_BYTES) - start) as usize];
            let Ok(()) = kernel.platform.read(start, &mut piece) else { break };
            bytes.extend(piece);
        }
        bytes.into()
    });
}

/// A title that has overwritten the arguments' last NUL goes on into the environment.
fn command_line(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    let (mut arguments, environment) = subject.strings(kernel)?;
    if arguments.last().is_some_and(|&last| last != 0) {
        arguments.extend(environment);
        arguments.truncate(crate::user::text_of(&arguments).len() + 1);
    }
    Ok(arguments)
}

pub const HOSTS_INIT: Series = Series {
    list: |kernel, _| kernel.view().show_all([Pid::INIT.0].into_iter()),
    find: |kernel, subject, number| {
        (kernel.view().find(number) == Pid::INIT.0).then_some(Subject { number, ..subject })
    },
};

/// As on Linux, a thread has an entry here too, which no listing shows.
pub const PROCESSES: Series = Series {
    list: |kernel, _| kernel.view().show_all(kernel.tasks.processes().map(|(pid, _)| pid.0)),
    find: |kernel, _, number| {
        let number = kernel.view().find(number);
        let pid = kernel.tasks.thread(Tid(number)).map_or(Pid(number), |thread| thread.pid);
        kernel.tasks.process(pid).map(|_| Subject {
            pid,
            tid: Tid(number),
            number,
            is_thread: false,
        })
    },
};

const THREADS: Series = Series {
    list: |kernel, subject| {
        let Ok(process) = subject.process(kernel) else { return Vec::new() };
        let ended = process.ended_main_thread.as_ref().map(|_| subject.pid.0);
        kernel.view().show_all(ended.into_iter().chain(process.threads.iter().map(|tid| tid.0)))
    },
    find: |kernel, subject, number| {
        let number = kernel.view().find(number);
        let found = Subject { tid: Tid(number), number, is_thread: true, ..subject };
        found.thread(kernel).is_ok_and(|thread| thread.pid == subject.pid).then_some(found)
    },
};

const DESCRIPTORS: Series = Series {
    list: |kernel, subject| {
        let open =
            holder_of_descriptors(kernel, subject).into_iter().flat_map(|it| it.descriptors.iter());
        open.map(|(fd, _)| fd.0 as u32).collect()
    },
    find: |kernel, subject, number| {
        Some(Subject { number, ..subject }).filter(|&found| descriptor(kernel, found).is_ok())
    },
};

fn children(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    let children = kernel.tasks.select(|process| process.parent_thread == subject.tid);
    Ok(children
        .iter()
        .map(|pid| format!("{} ", kernel.view().show(pid.0)))
        .collect::<String>()
        .into())
}

fn rename(kernel: &mut Kernel, subject: Subject, name: &[u8]) -> Result<()> {
    if subject.pid != kernel.pid() {
        return Err(Errno::EINVAL.into());
    }
    kernel.tasks.thread_mut(subject.tid).ok_or(Errno::ESRCH)?.name = Name::new(name);
    Ok(())
}

/// A container's processes log by writing to `/proc/1/fd/1`, so the host's process 1 has the command's descriptors.
fn holder_of_descriptors(kernel: &Kernel, subject: Subject) -> Result<&Process, Errno> {
    if subject.pid > Pid::INIT || kernel.plan.image.is_empty() {
        return subject.process(kernel);
    }
    kernel.containers_command().and_then(|pid| kernel.tasks.process(pid)).ok_or(Errno::ESRCH)
}

fn descriptor(kernel: &Kernel, subject: Subject) -> Result<crate::task::Descriptor, Errno> {
    holder_of_descriptors(kernel, subject)?
        .descriptors
        .get(Fd(subject.number as i32))
        .map_err(|_| Errno::ENOENT)
}

fn open_dentry(kernel: &mut Kernel, subject: Subject) -> Result<Dentry> {
    Ok(filesystem::dentry_of(kernel, descriptor(kernel, subject)?.file))
}

fn descriptor_details(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    let (descriptor, dentry) = (descriptor(kernel, subject)?, open_dentry(kernel, subject)?);
    let file = &kernel.files[descriptor.file];
    let flags = file.flags | if descriptor.close_on_exec { O_CLOEXEC } else { 0 };
    let mount = dentry.mount_id();
    let (position, inode, details) = (file.position, dentry.number, file.object.details(kernel));
    Ok(format!("pos:\t{position}\nflags:\t0{flags:o}\nmnt_id:\t{mount}\nino:\t{inode}\n{details}")
        .into())
}

fn limits(limits: &Limits) -> Result<Vec<u8>> {
    const RESOURCES: [(&str, &str); RLIM_NLIMITS as usize] = [
        ("cpu time", "seconds"),
        ("file size", "bytes"),
        ("data size", "bytes"),
        ("stack size", "bytes"),
        ("core file size", "bytes"),
        ("resident set", "bytes"),
        ("processes", "processes"),
        ("open files", "files"),
        ("locked memory", "bytes"),
        ("address space", "bytes"),
        ("file locks", "locks"),
        ("pending signals", "signals"),
        ("msgqueue size", "bytes"),
        ("nice priority", ""),
        ("realtime priority", ""),
        ("realtime timeout", "us"),
    ];
    let row = |name: &str, soft: &str, hard: &str, unit: &str| {
        format!("{name:<25} {soft:<20} {hard:<20} {unit:<10}\n")
    };
    let amount =
        |value| if value == Limits::UNLIMITED { "unlimited".into() } else { format!("{value}") };
    let mut text = row("Limit", "Soft Limit", "Hard Limit", "Units");
    for (limit, (name, unit)) in (0..).map_while(|resource| limits.get(resource)).zip(RESOURCES) {
        text += &row(&format!("Max {name}"), &amount(limit.current), &amount(limit.maximum), unit);
    }
    Ok(text.into())
}

/// The sizes that `smaps` gives for so much memory.
fn sizes(resident_bytes: u64) -> String {
    const NAMES: &str = "Rss Pss Shared_Clean Shared_Dirty Private_Clean Private_Dirty Referenced \
        Anonymous LazyFree AnonHugePages Shared_Hugetlb Private_Hugetlb Swap SwapPss Locked";
    let counts =
        |name| matches!(name, "Rss" | "Pss" | "Private_Dirty" | "Referenced" | "Anonymous");
    NAMES.split(' ').map(|name| size(name, if counts(name) { resident_bytes } else { 0 })).collect()
}

fn size(name: &str, bytes: u64) -> String {
    format!("{:<15} {:>8} kB\n", format!("{name}:"), bytes >> 10)
}

fn mapping_details(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    let mut text = Vec::new();
    let Some(memory) = subject.measured_memory(kernel)? else { return Ok(text) };
    for (pages, mapping) in memory.iter() {
        let bytes = pages.end - pages.start;
        text.extend(mapping.line(pages));
        for (name, bytes) in [("Size", bytes), ("KernelPageSize", 4096), ("MMUPageSize", 4096)] {
            text.extend(size(name, bytes).bytes());
        }
        text.extend(sizes(memory.residency.bytes_in(pages)).bytes());
    }
    Ok(text)
}

fn mapping_totals(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    let memory = subject.measured_memory(kernel)?.ok_or(Errno::ESRCH)?;
    let start = memory.iter().next().map_or(0, |(pages, _)| pages.start);
    let end = memory.iter().last().map_or(0, |(pages, _)| pages.end);
    let title = format!("{start:08x}-{end:08x} ---p 00000000 00:00 0");
    Ok(format!("{title:<73}[rollup]\n{}", sizes(memory.resident_bytes())).into())
}

fn mapping_policies(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    const POLICIES: [&str; 5] = ["default", "prefer:0", "bind:0", "interleave:0", "local"];
    let Ok(memory) = subject.memory(kernel) else { return Ok(Vec::new()) };
    let lines = memory.iter().map(|(pages, mapping)| {
        let policy = if mapping.policy == 0 { memory.policy } else { mapping.policy };
        format!("{:08x} {}\n", pages.start, POLICIES.get(usize::from(policy)).unwrap_or(&"unknown"))
    });
    Ok(lines.collect::<String>().into())
}
