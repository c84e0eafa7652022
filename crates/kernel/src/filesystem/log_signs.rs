//! The lines in logs that made an earlier start of a service ready, and must not make this one ready.
//!
//! No call shows whether a program that has read such a line, and then writes it, says so anew or only
//! passes it on. [`Copies`](super::log_copies::Copies) guesses, so that the run can go on. The trace
//! tells the verdict that a service has read one, and the verdict then asks a *masked run*, in which
//! those lines are masked as they are read. There a service can get ready only by its own words.
//!
//! Whoever has read the line earlier may have kept it in any form, such as a compressed file. So that
//! calls for a masked run too, in which nobody can read it. But a program that misses the line may take
//! another course, so the trace also says which signs came from its [keepers](super::log_keepers).

use core::ops::Range;

use tidelock_protocol::world::Masking;
use tidelock_protocol::world::lifecycle::{LineWatch, Meaning};

use super::dentry::Dentry;
use super::log_copies::Place;
use super::log_keepers::{self, Keeper};
use crate::prelude::*;

/// How far a line is followed beyond either end of what is read.
const CONTEXT_BYTES: u64 = 4096;
const PIECE_BYTES: u64 = 64 << 10;
const MASK: u8 = b'_';

/// The caller is about to get `bytes`, which are at `offset` in `file`.
pub fn on_read(kernel: &mut Kernel, file: &Dentry, offset: u64, bytes: &mut [u8]) {
    for (watch, place) in signs_in(kernel, file) {
        look_for(kernel, (watch, place), file, offset, bytes);
    }
}

/// This `range` of `file` can be read through a mapping. So a masked run masks the file itself.
pub fn on_exposure(kernel: &mut Kernel, file: &Dentry, range: Range<u64>) -> Result<(), Errno> {
    let Some(regular) = file.regular().filter(|_| !signs_in(kernel, file).is_empty()) else {
        return Ok(());
    };
    let mut offset = range.start;
    while let Some(data) = regular.data_from(offset).filter(|it| it.start < range.end) {
        let mut piece = vec![0; PIECE_BYTES.min(data.end.min(range.end) - data.start) as usize];
        let Ok(length @ 1..) = file.read_at(kernel.platform, data.start, &mut piece) else { break };
        let mut masked = piece[..length].to_vec();
        on_read(kernel, file, data.start, &mut masked);
        if masked != piece[..length] {
            regular.edit(kernel, |kernel, image| image.write(kernel, data.start, &masked))?;
        }
        offset = data.start + length as u64;
    }
    // Its readers are keepers in a masked run too, though they will find no sign.
    log_keepers::on_write(kernel, Keeper::Place(Place::File(file.number)));
    Ok(())
}

/// The signs that `file` may have, as a log or a copy of one: the index of each one's watch, and its service.
fn signs_in(kernel: &Kernel, file: &Dentry) -> Vec<(usize, u32)> {
    let watches = kernel.plan.watches.iter().enumerate().filter(|(_, it)| !it.reads_assertions);
    let signs = watches.filter_map(|(index, watch)| match watch.meaning {
        Meaning::Ready(place) => Some((index, place)),
        _ => None,
    });
    signs.filter(|&(_, place)| kernel.filesystem.logs.is_past_of(place, file)).collect()
}

fn look_for(
    kernel: &mut Kernel,
    (watch, place): (usize, u32),
    file: &Dentry,
    offset: u64,
    bytes: &mut [u8],
) {
    let sign = &kernel.plan.watches[watch];
    let is_awaited = kernel.awaited_line().is_some_and(|it| it.meaning == sign.meaning);
    let before = offset.min(CONTEXT_BYTES) as usize;
    let mut text = vec![0; before + bytes.len() + CONTEXT_BYTES as usize];
    let Ok(length) = file.read_at(kernel.platform, offset - before as u64, &mut text) else {
        return;
    };
    text.truncate(length);
    let (read, is_newline) = (before..before + bytes.len(), |byte: &u8| *byte == b'\n');
    let Some(in_text) = text.get_mut(read.clone()) else { return };
    // Another service's sign may have been masked already.
    in_text.copy_from_slice(bytes);
    let last = read.end - 1;
    let end = text[last..].iter().position(is_newline).map_or(length, |at| last + at);
    let start = text[..before].iter().rposition(is_newline).map_or(0, |at| at + 1);
    let signs = text[start..end].split_mut(is_newline).filter(|line| sign.matches(line));
    let signs = Vec::from_iter(signs);
    if signs.is_empty() {
        return;
    }
    match (kernel.plan.masking, is_awaited) {
        (None, _) => kernel.on_old_sign(place, is_awaited),
        (Some(Masking::All), _) | (Some(Masking::Starting), true) => {
            signs.into_iter().for_each(|line| mask(line, sign));
            bytes.copy_from_slice(&text[read]);
        }
        _ => {}
    }
    let reader = Keeper::Process(kernel.pid());
    kernel.filesystem.logs.keepers().add(reader, place);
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
    if sign.matches(line) {
        line.fill(b'\n');
    }
}
