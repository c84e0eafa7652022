//! Short reads and writes on TCP sockets. The socket layer asks only where Linux could give one.
//!
//! A strike that the scenario lists is set off at a call site, but counts only if the call then has
//! more to move than the strike allows. So it is recorded at the transfer, where chaos draws its own.
//!
//! Chaos ends a read between two segments or, from another host, anywhere after 48 bytes, as with the least MSS. It never does
//! so if the program could know better: after `FIONREAD`, `MSG_PEEK`, `TCP_INQ` or the peer's FIN. A write keeps at least a segment
//! unless earlier bytes are unsent. It also fills Linux's least buffer or half of the program's own `SO_SNDBUF`, and the room that
//! polling or `SIOCOUTQ` has promised.

use core::ops::Range;

use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::{Cue, Strike};

use super::{Chaos, rules};
use crate::prelude::*;

/// What a thread's present attempt at a call has met. Only its first transfer can be cut.
#[derive(Default)]
pub struct Attempt {
    pub cue: Option<Cue>,
    listed: Option<Box<Strike>>,
}

pub fn prepare(kernel: &mut Kernel, strike: Strike) {
    Chaos::thread(kernel).short.listed = Some(Box::new(strike));
}

/// How many bytes a read gets, if that is to be fewer than the `lengths.end` that it could. A segment
/// arrives whole, so chaos cuts at one of the `segment_ends`, which are in order, or at one of the
/// `lengths` that a first segment could have had on this path.
pub fn cut_read(
    kernel: &mut Kernel,
    lengths: Range<usize>,
    segment_ends: &[usize],
) -> Option<usize> {
    let fault = |bytes| HostFault::ShortRead { bytes };
    cut(kernel, lengths.end, fault, |kernel| {
        let ends = segment_ends.iter().copied();
        let segments = [0].into_iter().chain(ends.clone()).zip(ends.clone().chain([lengths.end]));
        let insides = segments.map(|(start, end)| lengths.start.max(start + 1)..end);
        let cuts = ends.map(|end| end..end + 1).chain(insides);
        rules::on_transfer(kernel, fault(0), cuts)
    })
}

/// The same for a write of `lengths.end` bytes, of which Linux would take at least `lengths.start`.
pub fn cut_write(kernel: &mut Kernel, lengths: Range<usize>) -> Option<usize> {
    let fault = |bytes| HostFault::ShortWrite { bytes };
    cut(kernel, lengths.end, fault, |kernel| {
        rules::on_transfer(kernel, fault(0), [lengths].into_iter())
    })
}

/// The length of a transfer of `whole` bytes, if a listed strike cuts it, or else chaos by `draw`.
fn cut(
    kernel: &mut Kernel,
    whole: usize,
    fault: fn(u32) -> HostFault,
    draw: impl FnOnce(&mut Kernel) -> Option<usize>,
) -> Option<usize> {
    let Attempt { cue, listed } = core::mem::take(&mut Chaos::thread(kernel).short);
    let strike = match listed {
        Some(strike) => *strike,
        None => Strike { cue: cue?, fault: fault(draw(kernel)?.try_into().ok()?), lasts: None },
    };
    let (HostFault::ShortRead { bytes } | HostFault::ShortWrite { bytes }) = strike.fault else {
        return None;
    };
    (strike.fault == fault(bytes) && (bytes as usize) < whole).then(|| {
        super::record(kernel, strike);
        bytes as usize
    })
}
