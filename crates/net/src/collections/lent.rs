//! `splice` and its kin put no copy of a file's bytes into a pipe or a socket, but its very pages. Our
//! queues hold copies, and beside them a list of the parts that must be read anew before they are used.

use alloc::collections::VecDeque;
use alloc::rc::Rc;
use core::ops::Range;

/// Bytes that their owner may still change.
pub trait LentBytes {
    fn read(&self, offset: usize, into: &mut [u8]);
}

#[derive(Clone)]
pub struct LentPart {
    /// Where it lies in the stream or message.
    pub positions: Range<u64>,
    pub bytes: Rc<dyn LentBytes>,
    /// Where it starts in `bytes`.
    pub offset: usize,
}

/// In the order of their positions.
#[derive(Clone, Default)]
pub struct LentParts(VecDeque<LentPart>);

impl LentParts {
    pub fn of(bytes: Rc<dyn LentBytes>, length: usize) -> Self {
        Self([LentPart { positions: 0..length as u64, bytes, offset: 0 }].into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What lies in `range`, cut to fit.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = LentPart> {
        let first = self.0.partition_point(|part| part.positions.end <= range.start);
        self.0.range(first..).map_while(move |LentPart { positions: whole, bytes, offset }| {
            let positions = whole.start.max(range.start)..whole.end.min(range.end);
            let offset = offset + (positions.start - whole.start) as usize;
            (!positions.is_empty()).then(|| LentPart { positions, bytes: bytes.clone(), offset })
        })
    }

    /// The bytes at `range` of `other` have been added at `position`.
    pub fn append(&mut self, position: u64, other: &Self, range: Range<u64>) {
        let shift = |at: u64| at - range.start + position;
        self.0.extend(other.within(range.clone()).map(|part| LentPart {
            positions: shift(part.positions.start)..shift(part.positions.end),
            ..part
        }));
    }

    /// What lies in `range`, as a message of its own.
    pub fn slice(&self, range: Range<u64>) -> Self {
        let mut slice = Self::default();
        slice.append(0, self, range);
        slice
    }

    /// Brings `copy`, which starts at `position`, up to date.
    pub fn renew(&self, position: u64, copy: &mut [u8]) {
        for LentPart { positions, bytes, offset } in
            self.within(position..position + copy.len() as u64)
        {
            let (start, end) = (positions.start - position, positions.end - position);
            bytes.read(offset, &mut copy[start as usize..end as usize]);
        }
    }

    pub fn give_back_before(&mut self, position: u64) {
        while self.0.pop_front_if(|part| part.positions.end <= position).is_some() {}
    }
}
