//! A host's networking, without I/O: time is passed in, and packets are bytes in and out.
//!
//! A [`Stack`] is the sockets and protocols of one host. A [`Node`] puts a stack behind its link,
//! gives it a resolver, and decides what the network does to each packet that it sends.

#![no_std]
#![forbid(unsafe_code)]
#![deny(clippy::float_arithmetic)]

extern crate alloc;

mod collections;
mod dns;
mod error;
mod filter;
mod link;
mod nat;
mod node;
mod options;
mod payload;
pub mod routing;
mod stack;
mod tcp;
mod types;
pub mod wire;

pub use self::collections::{LentBytes, LentPart, LentParts, SpareChunks};
pub use self::error::Error;
pub use self::link::{booked_until, max_crossing};
pub use self::node::{Node, Outside, Recall};
pub use self::options::{DATAGRAM_BUFFER_BYTES, DEFAULT_HOP_LIMIT, Options, PerFamily};
pub use self::payload::{Fault, drain_into, fill_from};
pub use self::routing::{ETHERNET_INDEX, LOOPBACK_INDEX, has_link_scope};
pub use self::stack::{DeviceNews, Stack, counters};
pub use self::types::*;
