//! The settings under `/proc/sys/net` that root can change, until the host reboots.

use core::ops::RangeInclusive;

use linux_raw_sys::net::*;
use tidelock_protocol::world::SocketBuffer;
use tidelock_protocol::world::network::CongestionControl;

use super::{Socket, options};
use crate::prelude::*;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tunable {
    MostBacklog,
    MostReceiveBuffer,
    MostSendBuffer,
    /// What the TCP option of this name is, for each socket that has not set it.
    Tcp(u32),
}

/// The settings that have been written.
#[derive(Default)]
pub struct Tuning(BTreeMap<Tunable, u32>);

impl Tunable {
    /// The default, and the values that we can obey.
    fn values(self) -> (u32, RangeInclusive<u32>) {
        match self {
            Self::MostBacklog => (4096, 0..=i32::MAX as u32),
            Self::MostReceiveBuffer | Self::MostSendBuffer => (212_992, 4608..=i32::MAX as u32 / 2),
            Self::Tcp(name) => options::tcp_values(name),
        }
    }
}

impl Tuning {
    pub fn get(&self, tunable: Tunable) -> u32 {
        self.0.get(&tunable).copied().unwrap_or_else(|| tunable.values().0)
    }

    /// What root has made the default of a TCP option.
    pub(super) fn tcp_default(&self, name: u32) -> Option<i32> {
        self.0.get(&Tunable::Tcp(name)).map(|&value| value as i32)
    }
}

/// Returns whether the value can be obeyed.
pub fn set(kernel: &mut Kernel, tunable: Tunable, value: u32) -> bool {
    let is_possible = tunable.values().1.contains(&value);
    if is_possible {
        kernel.sockets.tuning.0.insert(tunable, value);
        Vec::from_iter(super::all(kernel)).iter().for_each(|socket| apply_to_tcp(kernel, socket));
    }
    is_possible
}

pub(super) fn apply_to_tcp(kernel: &mut Kernel, socket: &Socket) {
    for (tunable, value) in kernel.sockets.tuning.0.clone() {
        if let (Tunable::Tcp(name), SOL_TCP, SOCK_STREAM) =
            (tunable, socket.identity.protocol, socket.identity.kind)
        {
            options::apply_tcp_default(kernel, socket, name, value as i32);
        }
    }
}

/// Gives a new socket the host's defaults.
pub fn apply(kernel: &mut Kernel, socket: &Socket) {
    apply_buffers(kernel, socket);
    let control = kernel.plan.network.congestion_control;
    if let Some(id) = socket.endpoint.in_stack().filter(|_| control != CongestionControl::default())
    {
        kernel.network.stack.configure(kernel.now, id, |it| it.congestion_control = control);
    }
    if let Some(id) = socket.endpoint.in_stack().filter(|_| kernel.may_cut_transfers()) {
        kernel.network.stack.configure(kernel.now, id, |options| options.notes_segments = true);
    }
    apply_to_tcp(kernel, socket);
}

/// The sizes that the scenario asks for. One that can't grow is as if the program had set it.
fn apply_buffers(kernel: &mut Kernel, socket: &Socket) {
    let (send, receive) = (kernel.plan.send_buffer, kernel.plan.receive_buffer);
    let Some(id) = socket.endpoint.in_stack().filter(|_| send.or(receive).is_some()) else {
        return;
    };
    let is_fixed = |buffer: &SocketBuffer| !buffer.autotunes || socket.identity.kind != SOCK_STREAM;
    kernel.network.stack.configure(kernel.now, id, |options| {
        if let Some(buffer) = send {
            options.initial_send_buffer_bytes = buffer.bytes;
            options.send_buffer_bytes = is_fixed(&buffer).then_some(buffer.bytes);
        }
        if let Some(buffer) = receive {
            options.initial_receive_buffer_bytes = buffer.bytes;
            options.receive_buffer_bytes = is_fixed(&buffer).then_some(buffer.bytes);
        }
    });
}
