//! Formats items on all processors, and writes them in the order in which they were given.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::mpsc::{Receiver, channel};

use crate::Result;
use crate::read::Item;

/// One task formats items of about this size together.
const BATCH_BYTES: usize = 128 << 10;

/// Writes what `format` makes of each item that `produce` gives to its argument. If `produce` fails,
/// the items so far are still written. The caller waits for Rayon's threads, so it must not be one.
pub(super) fn print<T: Item>(
    out: &mut dyn Write,
    format: impl Fn(T, &mut Vec<u8>) -> io::Result<()> + Sync,
    produce: impl FnOnce(&mut dyn FnMut(T) -> Result<()>) -> Result<()>,
) -> Result<()> {
    let format = &format;
    rayon::in_place_scope_fifo(|scope| {
        let mut pending = VecDeque::<Receiver<io::Result<Vec<u8>>>>::new();
        let mut submit = |batch: Vec<T>, max_pending: usize| -> Result<()> {
            let (sender, receiver) = channel();
            pending.push_back(receiver);
            scope.spawn_fifo(move |_| {
                let mut text = Vec::with_capacity(BATCH_BYTES);
                let formatted = batch.into_iter().try_for_each(|item| format(item, &mut text));
                let _the_output_has_failed = sender.send(formatted.map(|()| text));
            });
            while pending.len() > max_pending
                && let Some(first) = pending.pop_front()
            {
                let text = first.recv().expect("formatting doesn't panic");
                text.and_then(|text| out.write_all(&text)).inspect_err(|_| pending.clear())?;
            }
            Ok(())
        };
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let produced = produce(&mut |item| {
            bytes += item.bytes();
            batch.push(item);
            if bytes < BATCH_BYTES {
                return Ok(());
            }
            // A huge item is written before the next is made, which bounds the memory.
            let is_huge = std::mem::take(&mut bytes) > 4 * BATCH_BYTES;
            let max_pending = if is_huge { 0 } else { 4 * rayon::current_num_threads() };
            let next = Vec::with_capacity(batch.len() + 16);
            submit(std::mem::replace(&mut batch, next), max_pending)
        });
        produced.and(submit(batch, 0))
    })
}
