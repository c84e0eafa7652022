//! The line discipline: what happens to bytes between a terminal's keyboard and its program, and
//! on the way back to its screen. It knows nothing of files or processes.

use linux_raw_sys::general::*;

use super::screen::{BACKSPACE, Echo, Screen, is_lowercase, is_uppercase};
use crate::prelude::*;
use crate::signal::Signal;

/// Each direction takes no more once it holds this much.
pub const QUEUE_BYTES: usize = 16 << 10;
const MAX_LINE_BYTES: usize = 4095;
/// Echoes are shown at the end of a write to the keyboard, and whenever it has made this many.
const ECHO_BATCH: usize = 256;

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

    pub fn continues_character(&self, byte: u8) -> bool {
        self.input & IUTF8 != 0 && byte & 0xc0 == 0x80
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
    pub screen: Screen,
    /// By a key.
    is_stopped: bool,
    /// By `tcflow`, which no key undoes.
    is_suspended: bool,
    /// The present write has queued an echo.
    has_echoed: bool,
    /// The length of the output before that write, whose echo a signal discards.
    committed_bytes: usize,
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
        if settings.input & IXON < core::mem::replace(&mut self.settings, settings).input & IXON {
            self.start();
        }
    }

    pub fn flush_input(&mut self) {
        self.input.clear();
        self.lines.clear();
        self.line.clear();
    }

    pub fn commit_output(&mut self) {
        self.committed_bytes = self.screen.output.len();
    }

    pub fn finish_write(&mut self) {
        if core::mem::take(&mut self.has_echoed) {
            self.release_echo();
        }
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
        self.screen.output.len() < QUEUE_BYTES && !self.is_suspended
    }

    /// The end of a suspension starts the output, whatever keys have been typed. The echo that was held
    /// back stays so until the next write, echo or start key.
    pub fn set_suspended(&mut self, is_suspended: bool) {
        self.is_stopped &= !self.is_suspended;
        self.is_suspended = is_suspended;
    }

    /// What one read by the program would take.
    pub fn peek(&self, max_bytes: usize) -> impl Iterator<Item = &u8> {
        self.input.iter().take(max_bytes.min(self.lines.front().map_or(usize::MAX, |it| it.bytes)))
    }

    pub fn consume(&mut self, bytes: usize) {
        if let Some(line) = self.lines.pop_front().filter(|line| line.bytes > bytes) {
            self.lines.push_front(Line { bytes: line.bytes - bytes, ..line });
        }
        self.input.drain(..bytes);
    }

    /// A byte from the keyboard. Returns the signal that it raises.
    pub fn receive(&mut self, typed: u8) -> Option<Signal> {
        let settings = self.settings;
        let byte = if settings.input & ISTRIP != 0 { typed & 0x7f } else { typed };
        let lowers = settings.input & IUCLC != 0 && settings.has(IEXTEN);
        let byte = if lowers && is_uppercase(byte) { byte + 0x20 } else { byte };
        if core::mem::take(&mut self.is_quoting) {
            self.start_at_any_key();
            self.append(byte);
            return None;
        }
        if self.controls_flow(byte) {
            return None;
        }
        if let Some(signal) = self.signal_of(byte) {
            if !settings.has(NOFLSH) {
                self.flush_input();
                self.screen.output.truncate(self.committed_bytes);
                self.screen.echoes.clear();
            }
            self.is_stopped &= settings.input & IXON == 0;
            if !settings.has(ECHO) {
                self.release_echo();
            }
            self.echo(byte);
            return Some(signal);
        }
        self.start_at_any_key();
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

    fn start_at_any_key(&mut self) {
        if self.is_stopped && self.settings.input & (IXON | IXANY) == IXON | IXANY {
            self.start();
        }
    }

    fn controls_flow(&mut self, byte: u8) -> bool {
        let is = |key| self.settings.input & IXON != 0 && self.settings.is_key(key, byte);
        let (starts, stops) = (is(VSTART), is(VSTOP));
        if starts {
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
            self.line.clone().into_iter().for_each(|byte| self.echo(byte));
        } else if byte == b'\n' {
            if settings.local & (ECHO | ECHONL) != 0 {
                self.queue(Echo::Byte(byte));
            }
            self.end_line(&[byte]);
        } else if is(VEOF) {
            self.end_line(&[]);
        } else if is(VEOL) || is_extended(VEOL2) {
            self.echo_in_line(byte);
            self.end_line(&Vec::from_iter(settings.as_read(byte)));
        } else {
            self.append(byte);
        }
    }

    fn append(&mut self, byte: u8) {
        self.echo_in_line(byte);
        if self.line.len() < MAX_LINE_BYTES {
            self.line.extend(self.settings.as_read(byte));
        }
    }

    fn end_line(&mut self, ending: &[u8]) {
        self.lines
            .push_back(Line { bytes: self.line.len() + ending.len(), has_mark: ending.is_empty() });
        self.input.extend(self.line.drain(..).chain(ending.iter().copied()));
    }

    /// Where the last character of the line starts.
    fn last_character(&self) -> Option<usize> {
        self.line.iter().rposition(|&byte| !self.settings.continues_character(byte))
    }

    /// Takes back one character, and rubs it out or else echoes the key.
    fn erase(&mut self, rubs_out: bool) {
        let Some(start) = self.last_character() else { return };
        let byte = self.line[start];
        self.line.truncate(start);
        if !rubs_out {
            self.echo(self.settings.keys[VERASE as usize]);
        } else if byte != b'\t' {
            (0..self.echo_columns(byte))
                .for_each(|_| self.echo_as_is(&[BACKSPACE, b' ', BACKSPACE]));
        } else if self.settings.has(ECHO) {
            let since_tab = self.line.iter().rev().take_while(|&&byte| byte != b'\t');
            let columns = since_tab.map(|&byte| self.echo_columns(byte)).sum();
            self.queue(Echo::EraseTab { columns, is_after_tab: self.line.contains(&b'\t') });
        }
    }

    fn erase_word(&mut self) {
        let is_in_word =
            |it: u8| it.is_ascii_digit() || it == b'_' || is_lowercase(it) || is_uppercase(it);
        for wanted in [false, true] {
            while self.last_character().is_some_and(|at| is_in_word(self.line[at]) == wanted) {
                self.erase(true);
            }
        }
    }

    fn erase_line(&mut self, key: u8) {
        if self.settings.has(ECHO | ECHOE | ECHOK | ECHOKE) {
            while self.last_character().is_some() {
                self.erase(true);
            }
        } else if !self.line.is_empty() {
            self.line.clear();
            self.echo(key);
            self.echo_as_is(if self.settings.has(ECHOK) { b"\n" } else { b"" });
        }
    }

    /// For any byte but a tab.
    fn echo_columns(&self, byte: u8) -> usize {
        match byte.is_ascii_control() {
            true => 2 * usize::from(self.settings.has(ECHOCTL)),
            false => usize::from(!self.settings.continues_character(byte)),
        }
    }

    fn echo_in_line(&mut self, byte: u8) {
        if self.line.is_empty() && self.settings.has(ECHO) {
            self.queue(Echo::LineStart);
        }
        self.echo(byte);
    }

    fn echo(&mut self, byte: u8) {
        match byte.is_ascii_control() && byte != b'\t' && self.settings.has(ECHO | ECHOCTL) {
            true => self.queue(Echo::Caret(byte)),
            false => self.echo_as_is(&[byte]),
        }
    }

    fn echo_as_is(&mut self, bytes: &[u8]) {
        if self.settings.has(ECHO) {
            bytes.iter().for_each(|&byte| self.queue(Echo::Byte(byte)));
        }
    }

    fn queue(&mut self, echo: Echo) {
        self.screen.queue(echo);
        self.has_echoed = true;
        if self.screen.echoes.len() >= ECHO_BATCH {
            self.release_echo();
        }
    }

    /// Returns whether there was any to release.
    pub fn release_echo(&mut self) -> bool {
        let is_due = !self.screen.echoes.is_empty() && self.is_flowing();
        if is_due {
            self.screen.show_echoes(&self.settings);
        }
        is_due
    }

    /// A byte of the program's for the screen.
    pub fn send(&mut self, byte: u8) {
        self.screen.show(&self.settings, byte);
    }
}
