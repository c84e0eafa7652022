//! Answers a debugger. It only looks: no time passes, no number is drawn and nothing is recorded.
//!
//! The shim calls this in whichever real process the answer needs, without the scheduler's knowing,
//! so `here` is not [`crate::schedule::Spaces::here`].

use tidelock_protocol::debug::{
    self, Cause, FileOf, Halt, MappedFile, Process, Processor, Request, Thread, Watched,
};
use tidelock_protocol::layout::PAGE_BYTES;

use super::Next;
use crate::filesystem::Dentry;
use crate::memory::{VmFlags, page_down};
use crate::platform::{Protection, Registers};
use crate::prelude::*;

const INT3: u8 = 0xcc;

pub struct Debugger {
    watched: Watched,
    /// By address, the space that each is in and the byte that it covers.
    breakpoints: BTreeMap<u64, (SpaceId, u8)>,
    /// The thread whose page fault was last resolved and the instruction that it tries again, until it runs on.
    pub(super) retrying: Option<(Tid, u64)>,
}

impl Default for Debugger {
    fn default() -> Self {
        Self { watched: Watched::Nobody, breakpoints: BTreeMap::new(), retrying: None }
    }
}

impl Debugger {
    /// The address space has ended, and its real process stays for another.
    pub(super) fn forget(&mut self, ended: SpaceId) {
        self.breakpoints.retain(|_, &mut (space, _)| space != ended);
    }
}

impl Kernel {
    /// Whether the debugger wants to see the thread that is about to leave the kernel.
    #[inline]
    pub(super) fn is_watched(&self) -> bool {
        let Debugger { watched, breakpoints, .. } = &self.debugger;
        match *watched {
            Watched::Everyone => true,
            Watched::Thread(thread) if thread == self.tid().0 => true,
            _ => !breakpoints.is_empty() && !self.lost_breakpoints(self.spaces.here()).is_empty(),
        }
    }

    /// Those whose code has been unmapped or replaced.
    #[cold]
    fn lost_breakpoints(&self, here: SpaceId) -> Vec<u64> {
        let memory = self.spaces.memory(here);
        let is_lost = |&address: &u64| {
            let mut byte = [INT3];
            memory.at(address).is_none()
                || !memory.is_counted
                    && self.platform.read(address, &mut byte).is_ok()
                    && byte != [INT3]
        };
        let own = self.debugger.breakpoints.iter().filter(|(_, (space, _))| *space == here);
        own.map(|(&address, _)| address).filter(is_lost).collect()
    }

    /// The real process in which `request` must be answered, if it matters.
    pub fn place_for(&self, request: Request) -> Option<SpaceId> {
        match request {
            Request::Registers { thread } => Some(self.scheduler.get(Tid(thread))?.space()),
            Request::Read { process, .. }
            | Request::InsertBreakpoint { process, .. }
            | Request::TakeLostBreakpoints { process }
            | Request::Guard { process, .. }
            | Request::Unguard { process } => self.space_of(process),
            Request::RemoveBreakpoint { address } => {
                let (space, _) = *self.debugger.breakpoints.get(&address)?;
                self.spaces.in_use().any(|(id, _)| id == space).then_some(space)
            }
            Request::Work(_)
            | Request::Describe { .. }
            | Request::DescribeFile { .. }
            | Request::ReadFile { .. }
            | Request::Mappings { .. }
            | Request::Direct { .. } => None,
        }
    }

    /// Returns the encoded reply.
    pub fn answer(&mut self, request: Request, here: SpaceId) -> Vec<u8> {
        match request {
            Request::Work(question) => debug::encode(&Some(self.meter.work_for(question))),
            Request::Describe { process } => debug::encode(&self.describe(process)),
            Request::Registers { thread } => debug::encode(&self.processor_of(Tid(thread))),
            Request::Read { process, address, bytes } => {
                let peek = |_| self.peek(here, Pid(process), address, bytes);
                debug::encode(&self.space_of(process).map(peek))
            }
            Request::Mappings { process } => {
                debug::encode(&self.space_of(process).map(|it| self.spaces.memory(it).listing()))
            }
            Request::DescribeFile { process, file } => {
                debug::encode(&self.mapped_file(process, file).map(|dentry| MappedFile {
                    path: dentry.path(),
                    bytes: dentry.size(),
                    input: dentry.input(),
                }))
            }
            Request::ReadFile { process, file, offset } => {
                debug::encode(&self.piece_of_file(process, file, offset))
            }
            Request::InsertBreakpoint { process, address } => debug::encode(
                &self.space_of(process).and_then(|_| self.insert_breakpoint(here, address)),
            ),
            Request::RemoveBreakpoint { address } => {
                debug::encode(&self.remove_breakpoint(here, address))
            }
            Request::TakeLostBreakpoints { process } => {
                let lost = self.space_of(process).map(|_| self.lost_breakpoints(here));
                lost.iter().flatten().for_each(|it| _ = self.debugger.breakpoints.remove(it));
                debug::encode(&lost)
            }
            // Guards are the shim's business.
            Request::Guard { .. } | Request::Unguard { .. } => debug::encode(&Some(())),
            Request::Direct { watched, .. } => {
                self.debugger.watched = watched;
                debug::encode(&Some(()))
            }
        }
    }

    /// The running thread is held with these registers, and will go on with them.
    pub fn halt(&mut self, cause: Cause, registers: &Registers) -> Halt {
        self.context().registers = *registers;
        // Meanwhile the horizon may come nearer, and threads may come to be watched.
        self.quiet_until = Instant::ZERO;
        let (Pid(process), Tid(thread)) = (self.pid(), self.tid());
        let retried = self.debugger.retrying.take_if(|it| it.0 == Tid(thread));
        let is_retry = retried.is_some_and(|it| it.1 == registers.rip);
        let cause = if is_retry { Cause::Retried } else { cause };
        Halt { cause, at: self.now, process, thread, address: registers.rip }
    }

    /// The thread is about to run, and the debugger won't see that.
    #[inline]
    pub(super) fn run_unseen(&mut self) -> Next {
        let tid = self.tid();
        self.debugger.retrying.take_if(|it| it.0 == tid);
        Next::Run
    }

    /// A watched thread is about to run. If it only goes back to a call that it had to pay for first,
    /// the debugger sees it when that call returns, which must then not be by the fast path.
    #[cold]
    pub(super) fn show_to_debugger(&mut self) -> Next {
        self.quiet_until = Instant::ZERO;
        if self.context().is_back_at_call() { Next::Run } else { Next::Halt }
    }

    /// The real protection of `page`, if `here` is the space of `process` and may write there.
    pub fn writable(&self, here: SpaceId, process: u32, page: u64) -> Option<Protection> {
        let space = self.space_of(process).filter(|&space| space == here)?;
        let memory = self.spaces.memory(space);
        let (pages, mapping) = memory.at(page)?;
        let is_writable =
            memory.freely_writable(pages, mapping).iter().any(|it| it.contains(&page));
        is_writable.then(|| mapping.real_protection(self.platform))
    }

    pub fn has_breakpoint(&self, here: SpaceId, address: u64) -> bool {
        self.debugger.breakpoints.get(&address).is_some_and(|&(space, _)| space == here)
    }

    /// Takes the breakpoints out of memory while a process is copied, or puts them back.
    pub fn show_breakpoints(&self, here: SpaceId, are_shown: bool) {
        for (&address, &(_, covered)) in
            self.debugger.breakpoints.iter().filter(|it| it.1.0 == here)
        {
            let (from, to) = if are_shown { (covered, INT3) } else { (INT3, covered) };
            self.replace_code(here, address, |byte| (byte == from).then_some(to));
        }
    }

    fn space_of(&self, process: u32) -> Option<SpaceId> {
        let threads = &self.tasks.process(Pid(process))?.threads;
        threads.iter().find_map(|&tid| Some(self.scheduler.get(tid)?.space()))
    }

    fn mapped_file(&self, process: u32, file: FileOf) -> Option<&Dentry> {
        let memory = self.spaces.memory(self.space_of(process)?);
        match file {
            FileOf::Program => memory.executable.as_ref(),
            FileOf::Address(address) => memory.at(address)?.1.dentry(),
        }
    }

    fn piece_of_file(&self, process: u32, file: FileOf, offset: u64) -> Option<Vec<u8>> {
        let (file, mut piece) =
            (self.mapped_file(process, file)?, vec![0; debug::FILE_PIECE_BYTES]);
        let length = file.read_at(self.platform, offset, &mut piece).ok()?;
        piece.truncate(length);
        Some(piece)
    }

    fn describe(&self, process: u32) -> Option<Process> {
        let memory = self.spaces.memory(self.space_of(process)?);
        let thread = |&tid: &Tid| {
            let (context, thread) = (self.scheduler.get(tid)?, self.tasks.thread(tid)?);
            let call = context.call().map(|call| (call.number as u16, call.started));
            Some(Thread {
                id: tid.0,
                name: String::from_utf8_lossy(thread.name.text()).into(),
                call,
            })
        };
        Some(Process {
            executable: memory.executable.as_ref().map(|dentry| dentry.path()),
            auxiliary_vector: memory.auxiliary_vector.clone(),
            threads: self.tasks.process(Pid(process))?.threads.iter().filter_map(thread).collect(),
        })
    }

    fn processor_of(&self, tid: Tid) -> Option<Processor> {
        let context = self.scheduler.get(tid)?;
        let mut cpu = context.saved_cpu().clone();
        if self.spaces.loaded_in(context.space()) == Some(tid) {
            self.platform.save_cpu(&mut cpu);
            self.platform.load_cpu(&cpu);
        }
        let it = context.registers;
        let general = [
            it.rax, it.rbx, it.rcx, it.rdx, it.rsi, it.rdi, it.rbp, it.rsp, it.r8, it.r9, it.r10,
            it.r11, it.r12, it.r13, it.r14, it.r15, it.rip,
        ];
        let (fs_base, gs_base) = (cpu.fs_base, cpu.gs_base);
        Some(Processor { general, flags: it.flags, fs_base, gs_base, xsave: cpu.xsave.into() })
    }

    fn peek(&self, here: SpaceId, pid: Pid, address: u64, bytes: u32) -> Vec<u8> {
        let memory = self.spaces.memory(here);
        let (mut seen, end) = (Vec::new(), address.saturating_add(bytes.into()));
        while let start = address + seen.len() as u64
            && start < end
        {
            let mut page = vec![0; (end.min(page_down(start) + PAGE_BYTES) - start) as usize];
            let is_known = match memory.at(start) {
                Some(_) => memory.read_unseen(self.platform, start, &mut page),
                None => self.is_room_of_stack(here, pid, start),
            };
            if !is_known {
                break;
            }
            seen.extend(page);
        }
        let covered = self.debugger.breakpoints.range(address..address + seen.len() as u64);
        for (&place, &(_, byte)) in covered.filter(|it| it.1.0 == here) {
            seen[(place - address) as usize] = byte;
        }
        seen
    }

    fn insert_breakpoint(&mut self, here: SpaceId, address: u64) -> Option<()> {
        let covered = self.replace_code(here, address, |_| Some(INT3))?;
        self.debugger.breakpoints.entry(address).or_insert((here, covered));
        Some(())
    }

    /// The code may have been unmapped since, or its process have gone.
    fn remove_breakpoint(&mut self, here: SpaceId, address: u64) -> Option<()> {
        let (space, covered) = self.debugger.breakpoints.remove(&address)?;
        if space == here {
            self.replace_code(here, address, |byte| (byte == INT3).then_some(covered));
        }
        Some(())
    }

    /// Changes a byte of this process's own code, and returns what it was.
    fn replace_code(
        &self,
        here: SpaceId,
        address: u64,
        change: impl FnOnce(u8) -> Option<u8>,
    ) -> Option<u8> {
        let (_, mapping) = self.spaces.memory(here).at(address).filter(|(_, it)| {
            it.protection.contains(Protection::EXECUTE) && !it.vm_flags.contains(VmFlags::SHARED)
        })?;
        let mut old = [0];
        self.platform.read(address, &mut old).ok()?;
        let new = change(old[0])?;
        // A counted guest's bytes decide its count. Its translator asks where the breakpoints are.
        if !self.spaces.memory(here).is_counted {
            mapping.poke(self.platform, address, new);
        }
        Some(old[0])
    }
}
