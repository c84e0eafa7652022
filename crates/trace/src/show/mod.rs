//! A trace in the forms that people and other tools read.

mod call;
mod faults;
mod line;
mod named;
mod names;
mod output;
mod packets;
mod pcap;
mod peers;
mod perfetto;
mod printer;
mod replayed;
mod strike;
mod structures;
mod syscalls;
mod tunnels;

use std::io::Write;

use serde::Serialize;

pub use self::call::{Invocation, Signatures, call_name, call_number};
pub use self::faults::{faults, link_changes};
pub use self::line::Line;
pub(crate) use self::line::ProcessAndThread;
pub use self::output::{Label, OutputLine, matching_output, output, output_lines};
pub use self::packets::packets;
pub use self::pcap::pcap;
pub use self::peers::{dot, peers};
pub use self::perfetto::perfetto;
pub use self::replayed::Replayed;
pub use self::strike::Described;
pub use self::syscalls::syscalls;
pub use self::tunnels::tunnelled;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    Text,
    /// An object on each line.
    Json,
}

fn write_json_line(out: &mut Vec<u8>, value: &impl Serialize) -> std::io::Result<()> {
    serde_json::to_writer(&mut *out, value)?;
    out.write_all(b"\n")
}
