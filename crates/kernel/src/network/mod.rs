//! The host's IP stack and its link.

use tidelock_protocol::world::World;
use tidelock_protocol::{Envelope, HostId};

use crate::prelude::*;

pub struct Network {}

impl Network {
    pub fn new(_world: World<'static>, _host: HostId) -> Self {
        Self {}
    }
}

/// When [`advance`] is next due. Asked at every step of the scheduler, so it must be quick.
pub fn next_event(_kernel: &Kernel) -> Instant {
    Instant::NEVER
}

/// Does what is due now.
pub fn advance(_kernel: &mut Kernel) {}

/// A packet has reached the queue of the downlink.
pub fn receive(_kernel: &mut Kernel, _envelope: Envelope, _packet: &[u8]) {}

/// Called after every call, timer and packet: sends what the stack has to send, and announces
/// the sockets that changed. Must be quick when there is nothing to do.
pub fn settle(_kernel: &mut Kernel) {}
