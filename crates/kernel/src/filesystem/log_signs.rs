//! The lines in logs that made an earlier start of a service ready, and must not make this one ready.
//!
//! No call shows whether a program that has read such a line, and then writes it, says so anew or only
//! passes it on. [`Copies`](super::log_copies::Copies) guesses, so that the run can go on. The trace
//! tells the verdict that a service has read one, and the verdict then asks a *masked run*, in which
//! those lines are masked as they are read. There a service can get ready only by its own words.

use tidelock_protocol::world::lifecycle::LineWatch;

use super::dentry::Dentry;
use crate::prelude::*;

/// How far a line is followed beyond either end of what is read.
const CONTEXT_BYTES: u64 = 4096;
const MASK: u8 = b'_';

/// The caller is about to get `bytes`, which are at `offset` in a log of its service or a copy of one.
pub fn on_read(kernel: &mut Kernel, file: &Dentry, offset: u64, bytes: &mut [u8]) {
    let Some(sign) = kernel.awaited_line() else { return };
    let before = offset.min(CONTEXT_BYTES) as usize;
    let mut text = vec![0; before + bytes.len() + CONTEXT_BYTES as usize];
    let Ok(length) = file.read_at(kernel.platform, offset - before as u64, &mut text) else {
        return;
    };
    text.truncate(length);
    let (read, is_newline) = (before..before + bytes.len(), |byte: &u8| *byte == b'\n');
    let Some(after) = text.get(read.end - 1..) else { return };
    let end = after.iter().position(is_newline).map_or(length, |at| read.end - 1 + at);
    let start = text[..before].iter().rposition(is_newline).map_or(0, |at| at + 1);
    let mut signs = text[start..end].split_mut(is_newline).filter(|line| sign.matches(line));
    if kernel.platform.masks_old_signs() {
        signs.for_each(|line| mask(line, sign));
        bytes.copy_from_slice(&text[read]);
    } else if signs.next().is_some() {
        kernel.on_old_sign();
    }
}

/// One byte is enough as a rule, and the line's reader can then still parse it.
fn mask(line: &mut [u8], sign: &LineWatch) {
    for at in (0..line.len().min(CONTEXT_BYTES as usize)).rev() {
        let byte = core::mem::replace(&mut line[at], MASK);
        if !sign.matches(line) {
            return;
        }
        line[at] = byte;
    }
    line.fill(MASK);
}
