//! The settings under `/proc/sys/net` that root can change, until the host reboots.

use core::ops::RangeInclusive;

use linux_raw_sys::net::*;
use tidelock_net::{DATAGRAM_BUFFER_BYTES, Options};
use tidelock_protocol::world::SocketBuffer;
use tidelock_protocol::world::network::CongestionControl;

use super::{Socket, options};
use crate::prelude::*;

const BUFFER_BYTES: RangeInclusive<u32> = 4096..=i32::MAX as u32;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tunable {
    MostBacklog,
    MostReceiveBuffer,
    MostSendBuffer,
    /// What the TCP option of this name is, for each socket that has not set it.
    Tcp(u32),
    /// `rmem_default` or `wmem_default`, for every new socket but TCP's.
    DatagramBuffer(Side),
    /// The three values of `tcp_rmem` or `tcp_wmem`. The least is for a shortage of memory, which no host has.
    LeastStreamBuffer(Side),
    FirstStreamBuffer(Side),
    MostStreamBuffer(Side),
    /// A place in [`CongestionControl::ALL`].
    CongestionControl,
    SlowStartAfterIdle,
    UnsentLowWater,
    /// 1 if the default queue is `fq`.
    Pacing,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    Receive,
    Send,
}

/// The settings that have been written.
#[derive(Default)]
pub struct Tuning(BTreeMap<Tunable, u32>);

impl Tunable {
    /// The default but for the scenario's keys, and the values that we can obey.
    fn values(self) -> (u32, RangeInclusive<u32>) {
        let usual = Options::default();
        match self {
            Self::MostBacklog => (4096, 0..=i32::MAX as u32),
            Self::MostReceiveBuffer | Self::MostSendBuffer => (212_992, 4608..=i32::MAX as u32 / 2),
            Self::Tcp(name) => options::tcp_values(name),
            Self::DatagramBuffer(_) => (DATAGRAM_BUFFER_BYTES, BUFFER_BYTES),
            Self::LeastStreamBuffer(_) => (4096, 1..=i32::MAX as u32),
            Self::FirstStreamBuffer(Side::Receive) => {
                (usual.initial_receive_buffer_bytes, BUFFER_BYTES)
            }
            Self::FirstStreamBuffer(Side::Send) => (usual.initial_send_buffer_bytes, BUFFER_BYTES),
            Self::MostStreamBuffer(Side::Receive) => (usual.max_receive_buffer_bytes, BUFFER_BYTES),
            Self::MostStreamBuffer(Side::Send) => (usual.max_send_buffer_bytes, BUFFER_BYTES),
            Self::CongestionControl => (0, 0..=CongestionControl::ALL.len() as u32 - 1),
            Self::SlowStartAfterIdle => (1, 0..=1),
            Self::UnsentLowWater => (u32::MAX, 0..=u32::MAX),
            Self::Pacing => (0, 0..=1),
        }
    }

    /// As on Linux, some settings reach only new sockets.
    fn apply(self, value: u32, is_stream: bool, is_new: bool, options: &mut Options) {
        match (self, is_stream, is_new) {
            (Self::DatagramBuffer(Side::Receive), false, true) => {
                options.receive_buffer_bytes = Some(value)
            }
            (Self::DatagramBuffer(Side::Send), false, true) => {
                options.send_buffer_bytes = Some(value)
            }
            (Self::FirstStreamBuffer(Side::Receive), true, true) => {
                options.initial_receive_buffer_bytes = value
            }
            (Self::FirstStreamBuffer(Side::Send), true, true) => {
                options.initial_send_buffer_bytes = value
            }
            (Self::MostStreamBuffer(Side::Receive), ..) => options.max_receive_buffer_bytes = value,
            (Self::MostStreamBuffer(Side::Send), ..) => options.max_send_buffer_bytes = value,
            (Self::CongestionControl, _, true) => {
                options.congestion_control = CongestionControl::ALL[value as usize]
            }
            (Self::SlowStartAfterIdle, ..) => options.starts_slowly_after_idle = value != 0,
            (Self::UnsentLowWater, ..) => {
                options.hosts_unsent_low_water_bytes = (value != u32::MAX).then_some(value)
            }
            (Self::Pacing, ..) => options.is_paced = value != 0,
            _ => {}
        }
    }
}

impl Tuning {
    /// What root has made the default of a TCP option.
    pub(super) fn tcp_default(&self, name: u32) -> Option<i32> {
        self.0.get(&Tunable::Tcp(name)).map(|&value| value as i32)
    }
}

pub fn get(kernel: &Kernel, tunable: Tunable) -> u32 {
    let (written, usual) = (kernel.sockets.tuning.0.get(&tunable), tunable.values().0);
    let planned = |side| match side {
        Side::Receive => kernel.plan.receive_buffer,
        Side::Send => kernel.plan.send_buffer,
    };
    written.copied().unwrap_or_else(|| match tunable {
        Tunable::DatagramBuffer(side) | Tunable::FirstStreamBuffer(side) => {
            planned(side).map_or(usual, |buffer| buffer.bytes)
        }
        Tunable::MostStreamBuffer(side) => match planned(side) {
            Some(SocketBuffer { bytes, autotunes }) => bytes.max(usual * u32::from(autotunes)),
            None => usual,
        },
        Tunable::CongestionControl => number_of(kernel.plan.network.congestion_control),
        _ => usual,
    })
}

/// Returns its value as [`Tunable::CongestionControl`].
pub fn number_of(control: CongestionControl) -> u32 {
    CongestionControl::ALL.into_iter().take_while(|&other| other != control).count() as u32
}

/// Returns whether the value can be obeyed.
pub fn set(kernel: &mut Kernel, tunable: Tunable, value: u32) -> bool {
    let is_possible = tunable.values().1.contains(&value);
    if is_possible {
        kernel.sockets.tuning.0.insert(tunable, value);
        Vec::from_iter(super::all(kernel)).iter().for_each(|socket| follow(kernel, socket, false));
    }
    is_possible
}

pub(super) fn follow(kernel: &mut Kernel, socket: &Socket, is_new: bool) {
    let is_tcp = (socket.identity.protocol, socket.identity.kind) == (SOL_TCP, SOCK_STREAM);
    for (tunable, value) in kernel.sockets.tuning.0.clone() {
        if let (Tunable::Tcp(name), true) = (tunable, is_tcp) {
            options::apply_tcp_default(kernel, socket, name, value as i32);
        } else if let Some(id) = socket.endpoint.in_stack() {
            kernel
                .network
                .stack
                .configure(kernel.now, id, |it| tunable.apply(value, is_tcp, is_new, it));
        } else if let (Tunable::DatagramBuffer(side), true) = (tunable, is_new) {
            let name = if side == Side::Send { SO_SNDBUF } else { SO_RCVBUF };
            options::resize_buffer(kernel, socket, name, value);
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
    follow(kernel, socket, true);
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
