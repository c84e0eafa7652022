//! A context of Linux's asynchronous I/O. Files take no time here, so a request is carried out as
//! it is submitted, and all that a context holds is the results that nobody has collected.

use crate::prelude::*;

/// `struct io_event`.
#[derive(Clone, Copy, IntoBytes, Immutable)]
#[repr(C)]
pub struct IoEvent {
    pub data: u64,
    pub request: u64,
    pub result: i64,
    pub second_result: i64,
}

#[derive(Clone)]
pub struct AioContext {
    pub channel: Channel,
    pub requested: usize,
    pub capacity: usize,
    pub queue: VecDeque<IoEvent>,
}
