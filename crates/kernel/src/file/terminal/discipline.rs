//! The line discipline: what happens to bytes between a terminal's keyboard and its program, and
//! on the way back to its screen. It knows nothing of files or processes.

use linux_raw_sys::general::*;

use crate::prelude::*;
use crate::signal::Signal;

/// Each direction takes no more once it holds this much.
const QUEUE_BYTES: usize = 16 << 10;
const MAX_LINE_BYTES: usize = 4095;
const TAB_COLUMNS: usize = 8;
const DELETE: u8 = 0x7f;
const BACKSPACE: u8 = 8;

/// `struct termios2`. The older `struct termios` lacks the speeds.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Termios {
    pub input: u32,
    pub output: u32,
    pub control: u32,
    pub local: u32,
    pub discipline: u8,
    pub keys: [u8; 19],
    pub speeds: [u32; 2],
}

impl Default for Termios {
    fn default() -> Self {
        Self {
            input: ICRNL | IXON,
            output: OPOST | ONLCR,
            control: B38400 | CS8 | CREAD,
            local: ISIG | ICANON | ECHO | ECHOE | ECHOK | ECHOCTL | ECHOKE | IEXTEN,
            discipline: 0,
            keys: *b"\x03\x1c\x7f\x15\x04\0\x01\0\x11\x13\x1a\0\x12\x0f\x17\x16\0\0\0",
            speeds: [38400; 2],
        }
    }
}

impl Termios {
    pub fn has(&self, local_flags: u32) -> bool {
        self.local & local_flags == local_flags
    }

    /// Under `PARMRK` a byte of all ones comes twice, since alone it would mark an error.
    fn as_read(&self, byte: u8) -> impl Iterator<Item = u8> + use<> {
        core::iter::repeat_n(byte, 1 + usize::from(byte == 0xff && self.input & PARMRK != 0))
    }

    /// A key that is set to zero is switched off.
    fn is_key(&self, key: u32, byte: u8) -> bool {
        byte != 0 && self.keys[key as usize] == byte
    }
}

#[derive(Clone, Copy)]
struct Line {
    bytes: usize,
    /// It was ended by `VEOF`, for which Linux keeps a NUL that only a raw read shows.
    has_mark: bool,
}

#[derive(Default)]
pub struct LineDiscipline {
    settings: Termios,
    /// What the program may read.
    input: VecDeque<u8>,
    /// In canonical mode, the lines in `input`. An empty one is an end of file.
    lines: VecDeque<Line>,
    /// The line that is being typed.
    line: Vec<u8>,
    is_quoting: bool,
    pub output: VecDeque<u8>,
    /// By a key.
    is_stopped: bool,
    /// By `tcflow`, which no key undoes.
    is_suspended: bool,
    /// The echo that waits for output to be started again.
    held: Vec<u8>,
    column: usize,
    /// Where `line` began.
    line_column: usize,
    /// The length of `output` and the column before the present write, whose echo a signal discards.
    committed: (usize, usize),
}

impl LineDiscipline {
    pub fn settings(&self) -> Termios {
        self.settings
    }

    pub fn configure(&mut self, settings: Termios) {
        if settings.has(ICANON) != self.settings.has(ICANON) {
            let mut end = 0;
            for Line { bytes, has_mark } in core::mem::take(&mut self.lines) {
                end += bytes + usize::from(has_mark);
                if has_mark {
                    self.input.insert(end - 1, 0);
                }
            }
            self.input.extend(self.line.drain(..));
            self.is_quoting = false;
            if settings.has(ICANON) && !self.input.is_empty() {
                let has_mark = self.input.pop_back_if(|last| *last == 0).is_some();
                self.lines.push_back(Line { bytes: self.input.len(), has_mark });
            }
        }
        if settings.input & IXON < self.settings.input & IXON {
            self.start();
        }
        self.settings = settings;
    }

    pub fn flush_input(&mut self) {
        self.input.clear();
        self.lines.clear();
        self.line.clear();
        self.is_quoting = false;
    }

    pub fn commit_output(&mut self) {
        self.committed = (self.output.len(), self.column);
    }

    pub fn input_bytes(&self) -> usize {
        self.input.len()
    }

    pub fn has_line(&self) -> bool {
        !self.lines.is_empty()
    }

    pub fn takes_input(&self) -> bool {
        self.input.len() + self.lines.len() < QUEUE_BYTES
    }

    pub fn is_flowing(&self) -> bool {
        !self.is_stopped && !self.is_suspended
    }

    pub fn takes_output(&self) -> bool {
        self.takes_flow_key() && !self.is_stopped
    }

    pub fn takes_flow_key(&self) -> bool {
        self.output.len() < QUEUE_BYTES && !self.is_suspended
    }

    /// The end of a suspension starts the output, whatever keys have been typed. The echo that was held
    /// back stays so until the next write, echo or start key.
    pub fn set_suspended(&mut self, is_suspended: bool) {
        self.is_stopped &= !self.is_suspended;
        self.is_suspended = is_suspended;
    }

    /// What one read by the program takes.
    pub fn read(&mut self, max_bytes: usize) -> Vec<u8> {
        let bytes = max_bytes.min(self.lines.front().map_or(self.input.len(), |line| line.bytes));
        if let Some(line) = self.lines.pop_front().filter(|line| line.bytes > bytes) {
            self.lines.push_front(Line { bytes: line.bytes - bytes, ..line });
        }
        self.input.drain(..bytes).collect()
    }

    /// A byte from the keyboard. Returns the signal that it raises.
    pub fn receive(&mut self, typed: u8) -> Option<Signal> {
        let settings = self.settings;
        let byte = if settings.input & ISTRIP != 0 { typed & 0x7f } else { typed };
        let lowers = settings.input & IUCLC != 0 && settings.has(IEXTEN);
        let byte = if lowers { byte.to_ascii_lowercase() } else { byte };
        if core::mem::take(&mut self.is_quoting) {
            self.append(byte);
            return None;
        }
        if self.controls_flow(byte) {
            return None;
        }
        if let Some(signal) = self.signal_of(byte) {
            if !settings.has(NOFLSH) {
                self.flush_input();
                self.output.truncate(self.committed.0);
                self.held.clear();
                self.column = self.committed.1;
            }
            if settings.input & IXON != 0 {
                self.start();
            }
            self.echo(byte);
            return Some(signal);
        }
        let translated = match byte {
            b'\r' if settings.input & IGNCR != 0 => return None,
            b'\r' if settings.input & ICRNL != 0 => b'\n',
            b'\n' if settings.input & INLCR != 0 => b'\r',
            _ => byte,
        };
        if settings.has(ICANON) {
            self.edit(translated);
        } else {
            if translated == b'\n' && byte == b'\r' {
                self.echo_as_is(b"\n")
            } else {
                self.echo(translated)
            }
            self.input.extend(settings.as_read(translated));
        }
        None
    }

    fn signal_of(&self, byte: u8) -> Option<Signal> {
        let signals = [(VINTR, Signal::SIGINT), (VQUIT, Signal::SIGQUIT), (VSUSP, Signal::SIGTSTP)];
        let found = signals.into_iter().find(|&(key, _)| self.settings.is_key(key, byte));
        found.filter(|_| self.settings.has(ISIG)).map(|(_, signal)| signal)
    }

    fn start(&mut self) {
        self.is_stopped = false;
        self.release_echo();
    }

    fn controls_flow(&mut self, byte: u8) -> bool {
        let settings = &self.settings;
        if settings.input & IXON == 0 {
            return false;
        }
        let (starts, stops) = (settings.is_key(VSTART, byte), settings.is_key(VSTOP, byte));
        if starts || (!stops && self.is_stopped && settings.input & IXANY != 0) {
            self.start();
        } else {
            self.is_stopped |= stops;
        }
        starts || stops
    }

    fn edit(&mut self, byte: u8) {
        let settings = self.settings;
        let is = |key| settings.is_key(key, byte);
        let is_extended = |key| settings.has(IEXTEN) && is(key);
        if is(VERASE) {
            self.erase(settings.has(ECHOE));
        } else if is(VKILL) {
            self.erase_line(byte);
        } else if is_extended(VWERASE) {
            self.erase_word();
        } else if is_extended(VLNEXT) {
            self.is_quoting = true;
            self.echo_as_is(if settings.has(ECHOCTL) { b"^\x08" } else { b"" });
        } else if is_extended(VREPRINT) && settings.has(ECHO) {
            self.echo(byte);
            self.echo_as_is(b"\n");
            self.line_column = self.column;
            self.line.clone().into_iter().for_each(|byte| self.echo(byte));
        } else if byte == b'\n' {
            if settings.local & (ECHO | ECHONL) != 0 && self.has_room_to_echo() {
                self.send(byte);
            }
            self.end_line(&[byte]);
        } else if is(VEOF) {
            self.end_line(&[]);
        } else if is(VEOL) || is_extended(VEOL2) {
            self.echo(byte);
            self.end_line(&[byte]);
        } else {
            self.append(byte);
        }
    }

    fn append(&mut self, byte: u8) {
        if self.line.is_empty() {
            self.line_column = self.column;
        }
        self.echo(byte);
        if self.line.len() < MAX_LINE_BYTES {
            self.line.extend(self.settings.as_read(byte));
        }
    }

    fn end_line(&mut self, ending: &[u8]) {
        self.lines
            .push_back(Line { bytes: self.line.len() + ending.len(), has_mark: ending.is_empty() });
        self.input.extend(self.line.drain(..).chain(ending.iter().copied()));
    }

    /// Takes back one character, and rubs it out or else echoes the key.
    fn erase(&mut self, rubs_out: bool) {
        let Some(start) = self.line.iter().rposition(|&byte| !self.continues_character(byte))
        else {
            return;
        };
        let byte = self.line[start];
        self.line.truncate(start);
        if !rubs_out {
            return self.echo(self.settings.keys[VERASE as usize]);
        }
        let column = self
            .line
            .iter()
            .fold(self.line_column, |column, &byte| column + self.echo_columns(byte, column));
        for _ in 0..self.echo_columns(byte, column) {
            self.echo_as_is(if byte == b'\t' { b"\x08" } else { b"\x08 \x08" });
        }
    }

    fn erase_word(&mut self) {
        // Linux takes bytes for Latin-1.
        let is_in_word = |&byte: &u8| {
            byte.is_ascii_alphanumeric() || byte == b'_' || byte >= 0xc0 && byte & 0xdf != 0xd7
        };
        for wanted in [false, true] {
            let keep = self
                .line
                .iter()
                .rposition(|byte| is_in_word(byte) != wanted)
                .map_or(0, |last| last + 1);
            self.erase_down_to(keep);
        }
    }

    fn erase_line(&mut self, key: u8) {
        if self.settings.has(ECHOE | ECHOK | ECHOKE) {
            self.erase_down_to(0);
        } else if !self.line.is_empty() {
            self.line.clear();
            self.echo(key);
            self.echo_as_is(if self.settings.has(ECHOK) { b"\n" } else { b"" });
        }
    }

    fn erase_down_to(&mut self, bytes: usize) {
        // Counted, because stray continuation bytes can't be erased.
        for _ in bytes..self.line.len() {
            if self.line.len() > bytes {
                self.erase(true);
            }
        }
    }

    fn continues_character(&self, byte: u8) -> bool {
        self.settings.input & IUTF8 != 0 && byte & 0xc0 == 0x80
    }

    fn echo_columns(&self, byte: u8, column: usize) -> usize {
        match byte {
            b'\t' => TAB_COLUMNS - column % TAB_COLUMNS,
            ..b' ' | DELETE => 2 * usize::from(self.settings.has(ECHOCTL)),
            _ => usize::from(!self.continues_character(byte)),
        }
    }

    fn echo(&mut self, byte: u8) {
        match byte.is_ascii_control() && byte != b'\t' && self.settings.has(ECHOCTL) {
            true => self.echo_as_is(&[b'^', byte ^ 0x40]),
            false => self.echo_as_is(&[byte]),
        }
    }

    fn has_room_to_echo(&self) -> bool {
        self.output.len() + self.held.len() < QUEUE_BYTES
    }

    /// Returns whether there was any to release.
    pub fn release_echo(&mut self) -> bool {
        let is_due = !self.held.is_empty() && self.is_flowing();
        if is_due {
            self.output.extend(self.held.drain(..));
        }
        is_due
    }

    /// An echo that finds no room is lost.
    fn echo_as_is(&mut self, bytes: &[u8]) {
        if self.settings.has(ECHO) && self.has_room_to_echo() {
            bytes.iter().for_each(|&byte| self.send(byte));
        }
    }

    /// A byte for the screen.
    pub fn send(&mut self, byte: u8) {
        let has = |flag: u32| self.settings.output & flag == flag;
        let tab_columns = TAB_COLUMNS - self.column % TAB_COLUMNS;
        let (bytes, column): (&[u8], _) = match byte {
            _ if !has(OPOST) => (&[byte], self.column),
            b'\n' if has(ONLCR) => (b"\r\n", 0),
            b'\n' => (b"\n", if has(ONLRET) { 0 } else { self.column }),
            b'\r' if has(ONOCR) && self.column == 0 => (b"", 0),
            b'\r' if has(OCRNL) => (b"\n", if has(ONLRET) { 0 } else { self.column }),
            b'\r' => (b"\r", 0),
            b'\t' => (
                if has(XTABS) { &b"        "[..tab_columns] } else { b"\t" },
                self.column + tab_columns,
            ),
            BACKSPACE => (&[byte], self.column.saturating_sub(1)),
            _ if byte.is_ascii_control() || self.continues_character(byte) => {
                (&[byte], self.column)
            }
            _ if has(OLCUC) => (&[byte.to_ascii_uppercase()], self.column + 1),
            _ => (&[byte], self.column + 1),
        };
        self.held.extend(bytes);
        self.column = column;
        self.release_echo();
    }
}
