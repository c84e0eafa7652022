//! What a process has done and met, as far as the trace tells of that when it ends.

use tidelock_protocol::record::{Deeds, Senders};

use crate::prelude::*;

/// A longer argument is a script or data, and names no program.
const MAX_NAME_BYTES: usize = 16;

#[derive(Default)]
pub struct History {
    /// The process that forked it, and those of that one's own ancestors that were still there.
    pub ancestors: Vec<Pid>,
    pub installed: Option<Rc<InstalledProgram>>,
    pub deeds: Deeds,
    pub senders: Senders,
    /// Its standard input or output was a pipe at its latest `exec`. Many filters close both before they exit.
    pub began_piped: bool,
    /// Its standard error was closed, or led to `/dev/null`, when its program began.
    pub began_mute: bool,
    /// It has failed in a way that fails its start, unless its parent collects it.
    pub fails_start: bool,
    /// It has written to its standard output or error, apart from the trace of `set -x`.
    pub has_printed: bool,
    /// It is in the middle of a line of that trace.
    is_tracing: bool,
    latest_collected: Option<Pid>,
    /// With the time at which that child started.
    youngest_collected: Option<(Span, Pid)>,
}

/// A program whose file no guest has made or changed.
pub struct InstalledProgram {
    /// The path of the input. For a script that is the script's own.
    pub input: String,
    /// The file names of its first two arguments, by which one file may be many programs.
    pub names: [String; 2],
}

impl InstalledProgram {
    pub fn new(input: &[u8], arguments: &[Vec<u8>]) -> Self {
        let name = |place| {
            let argument = arguments.get(place).map_or(&[][..], Vec::as_slice);
            let name = argument.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
            String::from_utf8_lossy(&name[..name.len().min(MAX_NAME_BYTES)]).into()
        };
        Self { input: String::from_utf8_lossy(input).into(), names: [0, 1].map(name) }
    }
}

impl History {
    pub fn note_signal(&mut self, sender: Pid, signals: u64) {
        if sender == Pid::INIT {
            self.senders.supervisor |= signals;
        } else if self.ancestors.contains(&sender) {
            self.senders.ancestors |= signals;
        } else {
            self.senders.others |= signals;
        }
    }

    /// Notes `bytes` that the process writes to its standard error. A line that begins with `+` is a shell's
    /// trace, and Dash writes one in several pieces.
    pub fn note_stderr(&mut self, bytes: &[u8]) {
        for line in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.has_printed |= !self.is_tracing && !line.starts_with(b"+");
            self.is_tracing = !line.ends_with(b"\n");
        }
        self.deeds.has_written |= self.has_printed;
    }

    pub fn note_collected(&mut self, child: Pid, started: Span) {
        self.latest_collected = Some(child);
        self.youngest_collected = self.youngest_collected.max(Some((started, child)));
        self.deeds.has_written = self.has_printed;
    }

    /// The ids for [`Circumstances::collected`](tidelock_protocol::record::Circumstances::collected).
    pub fn collected(&self) -> [u32; 2] {
        let youngest = self.youngest_collected.map(|(_, child)| child);
        [self.latest_collected, youngest].map(|child| child.map_or(0, |child| child.0))
    }

    pub fn note_exec(&mut self, installed: Option<Rc<InstalledProgram>>, is_piped: bool) {
        (self.installed, self.began_piped) = (installed, is_piped);
        (self.latest_collected, self.youngest_collected) = (None, None);
    }

    /// Returns the history of a child with these `ancestors`.
    pub fn for_child(&self, ancestors: Vec<Pid>) -> Self {
        let (installed, began_mute) = (self.installed.clone(), self.began_mute);
        Self { ancestors, installed, began_mute, ..Self::default() }
    }
}
