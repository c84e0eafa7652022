//! Turns a process of the scenario into a real one, as `init` would. The supervisor says when.

use linux_raw_sys::general::{O_RDONLY, O_WRONLY};
use tidelock_protocol::record::{Event, Status, Stream};
use tidelock_protocol::world::CURRENT_ADDRESSES;

use super::{context, exec, privileges};
use crate::filesystem::{self, OpenHow, Walk};
use crate::platform::{CpuState, Registers};
use crate::prelude::*;
use crate::schedule::ThreadContext;
use crate::signal::timer;
use crate::task::{Change, Credentials, Descriptor, Ids, Name, Owner, Process, Thread, View};
use crate::{file, memory};

/// Starting a program takes up to this long, so that hosts that start together read different
/// times, as real ones do.
const MAX_START_DELAY: Span = Span::from_micros(100);
/// What a shell gives for a program that can't be run.
const CANNOT_RUN: u8 = 127;
/// Where `execvp` looks if there is no `PATH`.
const DEFAULT_PATH: &str = "/bin:/usr/bin";

/// Records the processes that are still running at the end of the run.
pub fn finish(kernel: &mut Kernel) {
    for pid in kernel.tasks.select(|process| !process.is_zombie()) {
        let status = Status::Running;
        kernel.record_event(Event::ProcessEnded { process: pid.0, status, backtrace: "" });
    }
}

/// Starts the process at `origin` in the plan.
pub fn launch(kernel: &mut Kernel, origin: u32) -> Pid {
    filesystem::containers::prepare(kernel, origin);
    let arguments = kernel.plan.processes[origin as usize].arguments.clone();
    spawn(kernel, origin, arguments, |_| Owner::Service)
}

/// Runs another command with the user and the environment of the process at `origin`, as one of
/// its family. The command's output is thrown away.
pub fn launch_beside(kernel: &mut Kernel, origin: u32, arguments: Vec<String>) -> Pid {
    spawn(kernel, origin, arguments, Owner::Probe)
}

/// Runs a command with the user, the environment and the directory of the process at `origin`, but
/// outside its family. A bare name is looked for in `PATH`. The process takes over the references
/// to `streams`, which become its descriptors 0 to 2, and gets `/dev/null` for each that is missing.
pub fn launch_visitor(
    kernel: &mut Kernel,
    origin: u32,
    owner: Owner,
    arguments: Vec<String>,
    streams: [Option<FileId>; 3],
) -> Pid {
    let pid = spawn(kernel, origin, arguments, |_| owner);
    let process = kernel.process_of(pid);
    process.group = pid;
    for (fd, file) in (0..).zip(streams) {
        process.descriptors.set(Fd(fd), file.map(|file| Descriptor { file, close_on_exec: false }));
    }
    pid
}

/// The first of `arguments` is the program's path.
fn spawn(
    kernel: &mut Kernel,
    origin: u32,
    arguments: Vec<String>,
    owner_of: impl FnOnce(Pid) -> Owner,
) -> Pid {
    let id = kernel.tasks.unused_id();
    let (pid, tid, owner) = (Pid(id), Tid(id), owner_of(Pid(id)));
    let plan = &kernel.plan.processes[origin as usize];
    let credentials = Credentials {
        gid: Ids::all(plan.gid),
        groups: kernel
            .plan
            .tenant_at(origin)
            .map_or(&kernel.plan.groups, |own| &own.groups)
            .clone(),
        ..Credentials::of_user(plan.uid)
    };
    let privileges = privileges::of(kernel, origin, owner);
    let credentials = Rc::new(privileges::confined(credentials, &privileges));
    let thread = Thread::new(pid, Name::of_program(arguments[0].as_bytes()), credentials.clone());
    let program = arguments[0].as_str().into();
    filesystem::start_context(kernel, pid, origin);
    let mut fresh = Process::new(kernel, origin, credentials);
    privileges::set_limits(&mut fresh.limits, &privileges);
    join_container(kernel, &mut fresh, pid, owner);
    let process = Process { threads: vec![tid], program, owner, has_execed: true, ..fresh };
    kernel.tasks.add_process(pid, process);
    kernel.tasks.add_thread(tid, thread);
    exec::record_start(kernel, pid, (owner == Owner::Service).then_some(origin));

    let space = kernel.spaces.empty();
    let context = ThreadContext::new(pid, space, Registers::default(), CpuState::default());
    context::add(
        kernel,
        tid,
        context.with_task_work(move |kernel| run_program(kernel, &arguments, owner)),
    );
    let delay_ns = kernel.stream(&format!("start of {id}")).below(MAX_START_DELAY.as_nanos());
    kernel.scheduler.stay_busy_until(kernel.now + Span::from_nanos(delay_ns));
    pid
}

/// A container's command may be the process 1 of a new namespace, which its probes and visitors then enter.
fn join_container(kernel: &Kernel, process: &mut Process, pid: Pid, owner: Owner) {
    let container = &kernel.plan.processes[process.origin as usize].lifecycle.container;
    if !container.as_ref().is_some_and(|container| container.is_init) {
        return;
    }
    if owner == Owner::Service {
        (process.view, process.session, process.signals.is_init) =
            (View::new_namespace(), pid, true);
    } else {
        process.view = kernel.containers_view(process.origin);
    }
    process.group = pid;
    process.view.admit(pid.0);
}

fn run_program(kernel: &mut Kernel, arguments: &[String], owner: Owner) {
    timer::limit_cpu_time(kernel, kernel.pid());
    if let Err(setting) = filesystem::pseudo::apply_sysctls(kernel) {
        kernel.stop("UnsupportedSysctl", &setting);
    }
    let Err(error) = load_program(kernel, arguments, owner) else { return };
    let program = kernel.process().program.clone();
    let reason = match error {
        Error::Errno(errno) => errno.description().unwrap_or("unknown error").into(),
        Error::Unsupported(unsupported) => {
            if !kernel.may_do_without(&unsupported.feature) {
                kernel.stop("UnsupportedSyscall", &unsupported.feature);
            }
            format!("{} is not supported", unsupported.feature)
        }
        Error::Block(_) | Error::NoReturn => String::from("it is not a regular file"),
    };
    let message = format!("tidelock: cannot run {program}: {reason}\n");
    let (process, bytes) = (kernel.pid().0, message.as_bytes());
    match kernel.process().descriptors.get(Fd(2)) {
        Ok(Descriptor { file, .. }) if matches!(owner, Owner::Order | Owner::Shell) => {
            let buffer = Buffer::in_kernel(bytes.into(), Default::default());
            let transfer = &mut file::Transfer { buffer, offset: None, is_nonblocking: true };
            let _status_says_it_too =
                kernel.files[file].object.clone().write(kernel, file, transfer);
        }
        _ => kernel.record_event(Event::Output {
            process,
            writer: process,
            stream: Stream::Stderr,
            bytes,
        }),
    }
    super::end_process(kernel, Change::Exited(CANNOT_RUN));
}

/// Returns an argument or a variable with the host's current addresses in place of their marks.
fn completed(kernel: &Kernel, text: &str) -> Vec<u8> {
    let [(_, ipv4_mark), (_, ipv6_mark)] = CURRENT_ADDRESSES;
    if !text.contains([ipv4_mark, ipv6_mark]) {
        return text.into();
    }
    let (ipv4, ipv6) = kernel.network.stack.addresses();
    text.replace(ipv4_mark, &format!("{ipv4}")).replace(ipv6_mark, &format!("{ipv6}")).into()
}

fn load_program(kernel: &mut Kernel, arguments: &[String], owner: Owner) -> Result<()> {
    for (fd, stream) in (0..).zip([None, Some(Stream::Stdout), Some(Stream::Stderr)]) {
        if let Ok(Descriptor { file, .. }) = kernel.process().descriptors.get(Fd(fd)) {
            // Only a process can look a terminal up, and `ttyname` needs its entry.
            if let Some(path) = file::terminal::path_of(kernel, file) {
                kernel.files[file].dentry =
                    Walk::find(kernel, Fd::WORKING_DIRECTORY, &path, 0).ok();
            }
            continue;
        }
        let file = match stream {
            Some(stream) if owner == Owner::Service => {
                file::open_output(kernel, kernel.pid(), stream)
            }
            _ => OpenHow::with_flags(stream.map_or(O_RDONLY, |_| O_WRONLY)).open(
                kernel,
                Fd::WORKING_DIRECTORY,
                b"/dev/null",
            )?,
        };
        kernel.install(file, false)?;
    }
    let origin = kernel.process().origin;
    if let Some(path) = kernel.plan.processes[origin as usize].directory.clone() {
        let directory = Walk::find(kernel, Fd::WORKING_DIRECTORY, (path + "/").as_bytes(), 0)?;
        kernel.fs_context().directory = directory;
    }
    let path = find_program(kernel, &arguments[0])?;
    let plan = &kernel.plan.processes[origin as usize];
    let bytes = |texts: &[String]| texts.iter().map(|text| completed(kernel, text)).collect();
    let (arguments, environment) = (bytes(arguments), bytes(&plan.environment));
    let mut program =
        memory::prepare(kernel, Fd::WORKING_DIRECTORY, path.as_bytes(), 0, arguments, environment)?;
    exec::take_credentials(kernel, &mut program);
    kernel.process().history.installed = program.installed.clone();
    memory::load(kernel, program);
    Ok(())
}

/// Returns `name` if it is a path, and else the first file of that name in the caller's `PATH`.
fn find_program(kernel: &mut Kernel, name: &str) -> Result<String> {
    if name.contains('/') {
        return Ok(name.into());
    }
    let origin = kernel.process().origin;
    let mut variables = kernel.plan.processes[origin as usize].environment.iter();
    let folders = variables.find_map(|variable| variable.strip_prefix("PATH="));
    let folders = folders.unwrap_or(DEFAULT_PATH).split(':');
    let paths = Vec::from_iter(folders.map(|folder| format!("{folder}/{name}")));
    let is_file = |path: &String| {
        Walk::find(kernel, Fd::WORKING_DIRECTORY, path.as_bytes(), 0)
            .is_ok_and(|found| !found.is_dir())
    };
    Ok(paths.into_iter().find(is_file).ok_or(Errno::ENOENT)?)
}
