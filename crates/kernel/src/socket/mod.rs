//! Sockets.

#[derive(Default)]
pub struct Sockets {}
