//! What a terminal shows: its program's output, and the echo of its keyboard.
//!
//! As in Linux's `n_tty`, an echo is queued, and is turned into bytes only when it is shown.

use linux_raw_sys::general::*;

use super::discipline::{QUEUE_BYTES, Termios};
use crate::prelude::*;

const TAB_COLUMNS: usize = 8;
pub const BACKSPACE: u8 = 8;
/// Linux's `ECHO_DISCARD_WATERMARK`: the oldest echo beyond this many is lost.
const MAX_ECHOES: usize = 3807;

#[derive(Clone, Copy)]
pub enum Echo {
    Byte(u8),
    /// A control character, as `^C`.
    Caret(u8),
    /// The line that is being typed begins here.
    LineStart,
    /// Rubs out a tab that came so many columns after another tab, or else after the line's start.
    EraseTab {
        columns: usize,
        is_after_tab: bool,
    },
}

#[derive(Default)]
pub struct Screen {
    pub output: VecDeque<u8>,
    pub echoes: VecDeque<Echo>,
    column: usize,
    /// Where the line that is being typed began.
    line_column: usize,
}

impl Screen {
    pub fn queue(&mut self, echo: Echo) {
        if self.echoes.len() == MAX_ECHOES {
            self.echoes.pop_front();
        }
        self.echoes.push_back(echo);
    }

    /// Shows as many echoes as there is room for.
    pub fn show_echoes(&mut self, settings: &Termios) {
        while self.output.len() < QUEUE_BYTES
            && let Some(echo) = self.echoes.pop_front()
        {
            match echo {
                Echo::Byte(0xff) => self.put(&[0xff], self.column + 1),
                Echo::Byte(byte) => self.show(settings, byte),
                Echo::Caret(byte) => self.put(&[b'^', byte ^ 0x40], self.column + 2),
                Echo::LineStart => self.line_column = self.column,
                Echo::EraseTab { columns, is_after_tab } => {
                    let start = columns + if is_after_tab { 0 } else { self.line_column };
                    let width = TAB_COLUMNS - start % TAB_COLUMNS;
                    self.put(&[BACKSPACE; TAB_COLUMNS][..width], self.column.saturating_sub(width));
                }
            }
        }
    }

    pub fn show(&mut self, settings: &Termios, byte: u8) {
        let has = |flag: u32| settings.output & flag == flag;
        let tab_columns = TAB_COLUMNS - self.column % TAB_COLUMNS;
        match byte {
            _ if !has(OPOST) => self.put(&[byte], self.column),
            b'\n' if has(ONLCR) => self.start_line(b"\r\n", 0),
            b'\n' => self.start_line(b"\n", if has(ONLRET) { 0 } else { self.column }),
            b'\r' if has(ONOCR) && self.column == 0 => {}
            b'\r' if has(OCRNL) && !has(ONLRET) => self.put(b"\n", self.column),
            b'\r' => self.start_line(if has(OCRNL) { b"\n" } else { b"\r" }, 0),
            b'\t' if has(XTABS) => {
                self.put(&[b' '; TAB_COLUMNS][..tab_columns], self.column + tab_columns)
            }
            b'\t' => self.put(b"\t", self.column + tab_columns),
            BACKSPACE => self.put(&[byte], self.column.saturating_sub(1)),
            _ if byte.is_ascii_control() => self.put(&[byte], self.column),
            _ => {
                let byte = if has(OLCUC) && is_lowercase(byte) { byte - 0x20 } else { byte };
                self.put(&[byte], self.column + usize::from(!settings.continues_character(byte)));
            }
        }
    }

    fn start_line(&mut self, bytes: &[u8], column: usize) {
        self.put(bytes, column);
        self.line_column = column;
    }

    fn put(&mut self, bytes: &[u8], column: usize) {
        self.output.extend(bytes);
        self.column = column;
    }
}

/// Linux takes bytes for Latin-1.
pub fn is_lowercase(byte: u8) -> bool {
    byte.is_ascii_lowercase() || byte >= 0xdf && byte != 0xf7
}

pub fn is_uppercase(byte: u8) -> bool {
    byte.is_ascii_uppercase() || (0xc0..0xdf).contains(&byte) && byte != 0xd7
}
