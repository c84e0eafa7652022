//! A [`Session`] in the terms of gdb's remote protocol. Whatever would change the process is refused.

use std::cell::Cell;

use gdbstub::common::{Pid, Signal, Tid};
use gdbstub::stub::MultiThreadStopReason;
use gdbstub::target::ext::auxv::{Auxv, AuxvOps};
use gdbstub::target::ext::base::BaseOps;
use gdbstub::target::ext::base::multithread::*;
use gdbstub::target::ext::base::reverse_exec::*;
use gdbstub::target::ext::breakpoints::*;
use gdbstub::target::ext::exec_file::{ExecFile, ExecFileOps};
use gdbstub::target::ext::extended_mode::*;
use gdbstub::target::ext::host_io::*;
use gdbstub::target::ext::libraries::{LibrariesSvr4, LibrariesSvr4Ops};
use gdbstub::target::ext::monitor_cmd::{ConsoleOutput, MonitorCmd, MonitorCmdOps, outputln};
use gdbstub::target::ext::target_description_xml_override::*;
use gdbstub::target::ext::thread_extra_info::{ThreadExtraInfo, ThreadExtraInfoOps};
use gdbstub::target::{Target, TargetError, TargetResult};
use linux_raw_sys::auxvec::AT_SYSINFO_EHDR;
use tidelock_protocol::debug::{MAX_GUARDS, Request};
use tidelock_trace::show::call_name;

use crate::bookmark::Bookmark;
use crate::generated::Generated;
use crate::names::on_one_line;
use crate::registers::{DESCRIPTION, Values, X86};
use crate::reverse::Reverse;
use crate::session::{Motion, Session, Stop};
use crate::shortcut::Shortcut;
use crate::spin::Spins;
use crate::{Error, Result, libraries, sysroot};

pub type Reason = MultiThreadStopReason<u64>;

pub struct Stub<'a> {
    pub session: Session<'a>,
    /// gdb selects the first thread that it is told of, and a stop must name one.
    selected: Option<u32>,
    motion: Motion,
    continued: Option<u32>,
    /// The next move is backwards: by a step of `motion.stepping`, if there is one.
    is_reversed: bool,
    spins: Spins,
    generated: Generated,
    shortcut: Shortcut,
    /// gdb keeps a watchpoint's old value until it connects again.
    has_had_watchpoint: bool,
    bookmark: Bookmark,
    /// A gdb that was built with no XML parser never asks for the processor's description.
    has_read_description: Cell<bool>,
}

impl<'a> Stub<'a> {
    pub fn new(
        session: Session<'a>,
        selected: Option<u32>,
        shortcut: Shortcut,
        bookmark: Bookmark,
    ) -> Self {
        let (motion, spins, generated) = Default::default();
        Self {
            session,
            selected,
            motion,
            continued: None,
            is_reversed: false,
            spins,
            generated,
            shortcut,
            has_had_watchpoint: false,
            bookmark,
            has_read_description: Cell::new(false),
        }
    }

    pub fn mark_place(&self) -> Result<()> {
        self.bookmark.write(self.session.now(), self.session.life.process)
    }

    fn seek(&mut self, words: &str) -> Result<()> {
        let is_allowed = !self.has_had_watchpoint && !self.generated.is_followed;
        let Some(news) =
            self.shortcut.take(&mut self.session, &mut self.selected, words, is_allowed)?
        else {
            return Ok(());
        };
        eprintln!("{news}");
        self.spins = Spins::default();
        self.mark_place()
    }

    /// Does what gdb last asked for, until there is something to tell it.
    pub fn run(&mut self, is_interrupted: &dyn Fn() -> bool) -> Result<Reason> {
        let stop = match std::mem::take(&mut self.is_reversed) {
            true => {
                self.spins = Spins::default();
                Reverse { session: &mut self.session, is_interrupted }.go(self.motion.stepping)?
            }
            false => {
                self.spins.leave(&mut self.session)?;
                self.session.resume(self.motion, is_interrupted)?
            }
        };
        self.selected = self.session.replay.own_halt().map(|halt| halt.thread).or(self.motion.only);
        let with = |tid, signal| Reason::SignalWithThread { tid, signal };
        let anyone = self.threads().next().unwrap_or(Tid::MIN);
        Ok(match stop {
            Stop::Breakpoint { thread } => Reason::SwBreak(id(thread)),
            Stop::Stepped { thread } => with(id(thread), Signal::SIGTRAP),
            Stop::Watchpoint { thread, address } => {
                Reason::Watch { tid: id(thread), kind: WatchKind::Write, addr: address }
            }
            Stop::Beginning => {
                Reason::ReplayLog { tid: Some(anyone), pos: ReplayLogPosition::Begin }
            }
            Stop::Signal { thread, number } => with(id(thread), signal(number)),
            Stop::Interrupted => with(anyone, Signal::SIGINT),
            Stop::Stuck => with(anyone, Signal::SIGZERO),
            Stop::Exited(code) => Reason::Exited(code),
            Stop::Killed(number) => Reason::Terminated(signal(number)),
        })
    }

    fn threads(&self) -> impl Iterator<Item = Tid> + use<> {
        let mut threads: Vec<u32> = self.session.process.threads.iter().map(|it| it.id).collect();
        threads.sort_by_key(|&thread| Some(thread) != self.selected);
        threads.into_iter().map(id)
    }

    fn ask<T: serde::de::DeserializeOwned>(&mut self, request: Request) -> TargetResult<T, Self> {
        self.session.ask(request).map_err(TargetError::Fatal)?.ok_or(TargetError::NonFatal)
    }
}

fn id(number: u32) -> Tid {
    Tid::new(number as usize).unwrap_or(Tid::MIN)
}

/// The protocol numbers signals as BSD does, and then as they were added.
fn signal(linux: u8) -> Signal {
    const STANDARD: [u8; 32] = [
        0, 1, 2, 3, 4, 5, 6, 10, 8, 9, 30, 11, 31, 13, 14, 15, 143, 20, 19, 17, 18, 21, 22, 16, 24,
        25, 26, 27, 28, 23, 32, 12,
    ];
    match linux {
        ..32 => Signal(STANDARD[usize::from(linux)]),
        32 => Signal::SIG32,
        33..64 => Signal(Signal::SIG33.0 + (linux - 33)),
        _ => Signal::SIG64,
    }
}

/// Copies what fits of `all`, from `offset` on.
fn part(all: &[u8], offset: u64, length: usize, into: &mut [u8]) -> usize {
    let rest = all.get(offset as usize..).unwrap_or_default();
    let bytes = rest.len().min(length).min(into.len());
    into[..bytes].copy_from_slice(&rest[..bytes]);
    bytes
}

fn refuse<T>() -> std::result::Result<T, TargetError<Error>> {
    eprintln!("tidelock: a replay can be looked at, but not changed");
    Err(TargetError::NonFatal)
}

/// Declares that the stub implements these parts of the protocol.
macro_rules! supports {
    ($($method:ident: $operations:ident),* $(,)?) => {
        $(fn $method(&mut self) -> Option<$operations<'_, Self>> { Some(self) })*
    };
}

impl Target for Stub<'_> {
    type Arch = X86;
    type Error = Error;

    fn base_ops(&mut self) -> BaseOps<'_, X86, Error> {
        BaseOps::MultiThread(self)
    }

    supports! {
        support_auxv: AuxvOps,
        support_breakpoints: BreakpointsOps,
        support_exec_file: ExecFileOps,
        support_extended_mode: ExtendedModeOps,
        support_host_io: HostIoOps,
        support_libraries_svr4: LibrariesSvr4Ops,
        support_monitor_cmd: MonitorCmdOps,
        support_target_description_xml_override: TargetDescriptionXmlOverrideOps,
    }
}

impl TargetDescriptionXmlOverride for Stub<'_> {
    fn target_description_xml(
        &self,
        _: &[u8],
        offset: u64,
        length: usize,
        into: &mut [u8],
    ) -> TargetResult<usize, Self> {
        self.has_read_description.set(true);
        Ok(part(DESCRIPTION.as_bytes(), offset, length, into))
    }
}

impl MultiThreadBase for Stub<'_> {
    fn read_registers(&mut self, values: &mut Values, tid: Tid) -> TargetResult<(), Self> {
        let processor = self.ask(Request::Registers { thread: tid.get() as u32 })?;
        *values =
            Values::of(&processor, self.has_read_description.get()).ok_or(TargetError::NonFatal)?;
        Ok(())
    }

    fn write_registers(&mut self, _: &Values, _: Tid) -> TargetResult<(), Self> {
        refuse()
    }

    fn read_addrs(&mut self, address: u64, into: &mut [u8], _: Tid) -> TargetResult<usize, Self> {
        let (process, bytes) = (self.session.life.process, into.len() as u32);
        let seen = match self.generated.read(&self.session, address, bytes) {
            Some(seen) => seen,
            None => self.ask(Request::Read { process, address, bytes })?,
        };
        if seen.is_empty() {
            Err(TargetError::NonFatal)
        } else {
            Ok(part(&seen, 0, seen.len(), into))
        }
    }

    fn write_addrs(&mut self, _: u64, bytes: &[u8], _: Tid) -> TargetResult<(), Self> {
        // gdb first writes nothing, to see which packets are understood.
        if bytes.is_empty() { Ok(()) } else { refuse() }
    }

    fn list_active_threads(&mut self, take: &mut dyn FnMut(Tid)) -> Result<()> {
        self.threads().for_each(take);
        Ok(())
    }

    supports! { support_resume: MultiThreadResumeOps, support_thread_extra_info: ThreadExtraInfoOps }
}

/// The signals that gdb passes on are ignored: the process gets those that it got in the run.
impl MultiThreadResume for Stub<'_> {
    fn resume(&mut self) -> Result<()> {
        Ok(())
    }

    fn clear_resume_actions(&mut self) -> Result<()> {
        (self.motion, self.continued) = (Motion::default(), None);
        Ok(())
    }

    fn set_resume_action_continue(&mut self, tid: Tid, _: Option<Signal>) -> Result<()> {
        self.continued = Some(tid.get() as u32);
        Ok(())
    }

    supports! {
        support_single_step: MultiThreadSingleStepOps,
        support_scheduler_locking: MultiThreadSchedulerLockingOps,
    }

    fn support_reverse_step(&mut self) -> Option<ReverseStepOps<'_, Tid, Self>> {
        Some(self)
    }

    fn support_reverse_cont(&mut self) -> Option<ReverseContOps<'_, Tid, Self>> {
        Some(self)
    }
}

impl ReverseStep<Tid> for Stub<'_> {
    fn reverse_step(&mut self, tid: Tid) -> Result<()> {
        (self.motion, self.is_reversed) =
            (Motion { stepping: Some(tid.get() as u32), only: None }, true);
        Ok(())
    }
}

impl ReverseCont<Tid> for Stub<'_> {
    fn reverse_cont(&mut self) -> Result<()> {
        (self.motion, self.is_reversed) = (Motion::default(), true);
        Ok(())
    }
}

impl MultiThreadSingleStep for Stub<'_> {
    fn set_resume_action_step(&mut self, tid: Tid, _: Option<Signal>) -> Result<()> {
        self.motion.stepping = Some(tid.get() as u32);
        Ok(())
    }
}

impl MultiThreadSchedulerLocking for Stub<'_> {
    fn set_resume_action_scheduler_lock(&mut self) -> Result<()> {
        self.motion.only = self.motion.stepping.or(self.continued);
        Ok(())
    }
}

impl ThreadExtraInfo for Stub<'_> {
    fn thread_extra_info(&self, tid: Tid, into: &mut [u8]) -> Result<usize> {
        let thread = self.session.process.threads.iter().find(|it| id(it.id) == tid);
        let text = thread.map(|thread| match thread.call {
            Some((number, since)) => {
                format!("{}, in {} since {since}", thread.name, call_name(number))
            }
            None => thread.name.clone(),
        });
        Ok(part(&on_one_line(text.unwrap_or_default().as_bytes()), 0, into.len(), into))
    }
}

impl Breakpoints for Stub<'_> {
    supports! { support_sw_breakpoint: SwBreakpointOps, support_hw_watchpoint: HwWatchpointOps }
}

impl SwBreakpoint for Stub<'_> {
    fn add_sw_breakpoint(&mut self, address: u64, _: usize) -> TargetResult<bool, Self> {
        let is_code = self.session.replay.plant_one(address).map_err(TargetError::Fatal)?;
        let code = self.session.replay.code_at(address).map_err(TargetError::Fatal)?;
        self.session.traps.breakpoints.extend(is_code.then_some((address, code)));
        Ok(is_code)
    }

    fn remove_sw_breakpoint(&mut self, address: u64, _: usize) -> TargetResult<bool, Self> {
        self.session.traps.breakpoints.remove(&address);
        Ok(true)
    }
}

/// gdb calls them hardware's, since it needn't step. They are made of write-protected pages.
impl HwWatchpoint for Stub<'_> {
    fn add_hw_watchpoint(
        &mut self,
        address: u64,
        bytes: u64,
        kind: WatchKind,
    ) -> TargetResult<bool, Self> {
        let mut traps = self.session.traps.clone();
        let Ok(bytes) = u16::try_from(bytes) else { return Ok(false) };
        traps.watchpoints.insert((address, bytes.into()));
        // One guard is kept for going back to where an earlier watchpoint has stopped.
        let is_possible = kind == WatchKind::Write && traps.pages().len() < MAX_GUARDS;
        if is_possible {
            self.has_had_watchpoint = true;
            self.session.traps = traps;
        }
        Ok(is_possible)
    }

    fn remove_hw_watchpoint(
        &mut self,
        address: u64,
        bytes: u64,
        _: WatchKind,
    ) -> TargetResult<bool, Self> {
        self.session.traps.watchpoints.remove(&(address, bytes as u32));
        Ok(true)
    }
}

impl Auxv for Stub<'_> {
    fn get_auxv(&self, offset: u64, length: usize, into: &mut [u8]) -> TargetResult<usize, Self> {
        // gdb would read the vDSO from memory. Ours has no sections, so any would be the process's forgery.
        let entries = self.session.process.auxiliary_vector.iter();
        let words = entries.filter(|it| it[0] != u64::from(AT_SYSINFO_EHDR)).flatten();
        Ok(part(
            &words.flat_map(|word| word.to_le_bytes()).collect::<Vec<_>>(),
            offset,
            length,
            into,
        ))
    }
}

impl ExecFile for Stub<'_> {
    fn get_exec_file(
        &self,
        _: Option<Pid>,
        offset: u64,
        length: usize,
        into: &mut [u8],
    ) -> TargetResult<usize, Self> {
        Ok(part(&sysroot::provide_program(&self.session), offset, length, into))
    }
}

impl LibrariesSvr4 for Stub<'_> {
    fn get_libraries_svr4(
        &self,
        offset: u64,
        length: usize,
        into: &mut [u8],
    ) -> TargetResult<usize, Self> {
        let list = libraries::list(&self.session);
        if offset == 0 {
            list.provide(&self.session);
        }
        Ok(part(list.xml.as_bytes(), offset, length, into))
    }
}

impl MonitorCmd for Stub<'_> {
    fn handle_monitor_cmd(&mut self, command: &[u8], mut out: ConsoleOutput<'_>) -> Result<()> {
        if let Some(words) = command.strip_prefix(b"seek ") {
            return self.seek(&String::from_utf8_lossy(words));
        }
        match command {
            b"when" => outputln!(out, "{}", self.session.now()),
            _ => outputln!(
                out,
                "Tidelock adds the commands `when`, `goto`, `go-back` and `goto-event`."
            ),
        }
        Ok(())
    }
}

/// Only so that gdb shows the process's own number.
impl ExtendedMode for Stub<'_> {
    fn run(&mut self, _: Option<&[u8]>, _: Args<'_, '_>) -> TargetResult<Pid, Self> {
        refuse()
    }

    fn attach(&mut self, _: Pid) -> TargetResult<(), Self> {
        refuse()
    }

    fn query_if_attached(&mut self, _: Pid) -> TargetResult<AttachKind, Self> {
        Ok(AttachKind::Attach)
    }

    fn kill(&mut self, _: Option<Pid>) -> TargetResult<ShouldTerminate, Self> {
        Ok(ShouldTerminate::Yes)
    }

    fn restart(&mut self) -> Result<()> {
        Err(Error::Protocol("use `goto` to start again".into()))
    }

    supports! { support_current_active_pid: CurrentActivePidOps }
}

impl CurrentActivePid for Stub<'_> {
    fn current_active_pid(&mut self) -> Result<Pid> {
        Ok(id(self.session.life.process))
    }
}

/// The one file is the list of mappings, which gdb would otherwise look for in the real `/proc`.
impl HostIo for Stub<'_> {
    supports! { support_open: HostIoOpenOps, support_pread: HostIoPreadOps, support_close: HostIoCloseOps }
}

impl HostIoOpen for Stub<'_> {
    fn open(
        &mut self,
        path: &[u8],
        _: HostIoOpenFlags,
        _: HostIoOpenMode,
    ) -> HostIoResult<u32, Self> {
        let is_mappings = path.starts_with(b"/proc/") && path.ends_with(b"/maps");
        if is_mappings { Ok(0) } else { Err(HostIoError::Errno(HostIoErrno::ENOENT)) }
    }
}

impl HostIoPread for Stub<'_> {
    fn pread(
        &mut self,
        _: u32,
        count: usize,
        offset: u64,
        into: &mut [u8],
    ) -> HostIoResult<usize, Self> {
        let request = Request::Mappings { process: self.session.life.process };
        let text: Option<Vec<u8>> = self.session.ask(request).map_err(HostIoError::Fatal)?;
        Ok(part(&text.unwrap_or_default(), offset, count, into))
    }
}

impl HostIoClose for Stub<'_> {
    fn close(&mut self, _: u32) -> HostIoResult<(), Self> {
        Ok(())
    }
}
