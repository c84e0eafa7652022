//! Sockets.

#[derive(Default)]
pub struct Sockets {}

pub fn announce(_: &mut crate::Kernel, _: tidelock_net::SocketId, _: tidelock_net::Events) {}
