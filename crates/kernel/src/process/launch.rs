//! Turns a process of the scenario into a real one, as `init` would. The supervisor says when.

use linux_raw_sys::general::{O_RDONLY, O_WRONLY};
use tidelock_protocol::record::{Event, Status, Stream};

use super::{context, exec};
use crate::filesystem::{self, OpenHow, Walk};
use crate::platform::{CpuState, Registers};
use crate::prelude::*;
use crate::schedule::ThreadContext;
use crate::task::{Change, Credentials, Ids, Name, Process, Thread};
use crate::{file, memory};

/// Starting a program takes up to this long, so that hosts that start together read different
/// times, as real ones do.
const MAX_START_DELAY: Span = Span::from_micros(100);
/// What a shell gives for a program that can't be run.
const CANNOT_RUN: u8 = 127;

/// Records the processes that are still running at the end of the run.
pub fn finish(kernel: &mut Kernel) {
    for pid in kernel.tasks.select(|process| !process.is_zombie()) {
        let status = Status::Running;
        kernel.record_event(Event::ProcessEnded { process: pid.0, status, backtrace: "" });
    }
}

/// Starts the process at `origin` in the plan.
pub fn launch(kernel: &mut Kernel, origin: u32) -> Pid {
    let arguments = kernel.plan.processes[origin as usize].arguments.clone();
    spawn(kernel, origin, arguments, true)
}

/// Runs another command with the user and the environment of the process at `origin`, as one of
/// its family. The command's output is thrown away.
pub fn launch_beside(kernel: &mut Kernel, origin: u32, arguments: Vec<String>) -> Pid {
    spawn(kernel, origin, arguments, false)
}

/// The first of `arguments` is the program's path.
fn spawn(kernel: &mut Kernel, origin: u32, arguments: Vec<String>, is_planned: bool) -> Pid {
    let id = kernel.tasks.unused_id();
    let (pid, tid) = (Pid(id), Tid(id));
    let plan = &kernel.plan.processes[origin as usize];
    let credentials = Rc::new(Credentials {
        gid: Ids::all(plan.gid),
        groups: kernel.plan.groups.clone(),
        ..Credentials::of_user(plan.uid)
    });
    let thread = Thread::new(pid, Name::of_program(arguments[0].as_bytes()), credentials.clone());
    let program = arguments[0].as_str().into();
    filesystem::start_context(kernel, pid);
    let fresh = Process::new(kernel, origin, credentials);
    let process = Process { threads: vec![tid], program, has_execed: true, ..fresh };
    kernel.tasks.add_process(pid, process);
    kernel.tasks.add_thread(tid, thread);
    exec::record_start(kernel, pid, is_planned.then_some(origin));

    let space = kernel.spaces.empty();
    let context = ThreadContext::new(pid, space, Registers::default(), CpuState::default());
    context::add(
        kernel,
        tid,
        context.with_task_work(move |kernel| run_program(kernel, &arguments, is_planned)),
    );
    let delay_ns = kernel.stream(&format!("start of {id}")).below(MAX_START_DELAY.as_nanos());
    kernel.scheduler.stay_busy_until(kernel.now + Span::from_nanos(delay_ns));
    pid
}

fn run_program(kernel: &mut Kernel, arguments: &[String], keeps_output: bool) {
    let Err(error) = load_program(kernel, arguments, keeps_output) else { return };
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
    kernel.record_event(Event::Output { process, writer: process, stream: Stream::Stderr, bytes });
    super::end_process(kernel, Change::Exited(CANNOT_RUN));
}

fn load_program(kernel: &mut Kernel, arguments: &[String], keeps_output: bool) -> Result<()> {
    let null = |kernel: &mut Kernel, flags| {
        OpenHow::with_flags(flags).open(kernel, Fd::WORKING_DIRECTORY, b"/dev/null")
    };
    let input = null(kernel, O_RDONLY)?;
    kernel.install(input, false)?;
    for stream in [Stream::Stdout, Stream::Stderr] {
        let output = match keeps_output {
            true => file::open_output(kernel, kernel.pid(), stream),
            false => null(kernel, O_WRONLY)?,
        };
        kernel.install(output, false)?;
    }
    let origin = kernel.process().origin;
    if let Some(path) = kernel.plan.processes[origin as usize].directory.clone() {
        let directory = Walk::find(kernel, Fd::WORKING_DIRECTORY, (path + "/").as_bytes(), 0)?;
        kernel.fs_context().directory = directory;
    }
    let plan = &kernel.plan.processes[origin as usize];
    let bytes = |strings: &[String]| strings.iter().map(|text| text.as_bytes().to_vec()).collect();
    let path = &arguments[0];
    let (arguments, environment) = (bytes(arguments), bytes(&plan.environment));
    let mut program =
        memory::prepare(kernel, Fd::WORKING_DIRECTORY, path.as_bytes(), 0, arguments, environment)?;
    exec::take_credentials(kernel, &mut program);
    memory::load(kernel, program);
    Ok(())
}
