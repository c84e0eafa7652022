//! The settings of TCP that are names, or several numbers.

use tidelock_protocol::world::network::CongestionControl;

use super::Shape::{self, Control};
use super::line;
use crate::filesystem::pseudo::number_in;
use crate::prelude::*;
use crate::socket::tuning::{self, Side, Tunable};

/// The second paces. Neither changes the link's own `queue`.
const QUEUES: [&str; 2] = ["fq_codel", "fq"];

pub const QUEUE: Shape = Control(
    |kernel, _| line(QUEUES[tuning::get(kernel, Tunable::Pacing) as usize]),
    |kernel, _, text| {
        let place = QUEUES.iter().position(|name| name.as_bytes() == text.trim_ascii());
        obey(kernel, "core/default_qdisc", Tunable::Pacing, place.map(|place| place as u32))
    },
);

pub const CONGESTION_CONTROL: Shape = Control(
    |kernel, _| {
        line(
            CongestionControl::ALL[tuning::get(kernel, Tunable::CongestionControl) as usize].name(),
        )
    },
    |kernel, _, text| {
        let value =
            tuning::number_of(CongestionControl::named(text.trim_ascii()).ok_or(Errno::ENOENT)?);
        obey(kernel, "ipv4/tcp_congestion_control", Tunable::CongestionControl, Some(value))
    },
);

pub const RECEIVE_BUFFER: Shape = Control(
    |kernel, _| sizes(kernel, Side::Receive),
    |kernel, _, text| resize(kernel, "ipv4/tcp_rmem", Side::Receive, text),
);

pub const SEND_BUFFER: Shape = Control(
    |kernel, _| sizes(kernel, Side::Send),
    |kernel, _, text| resize(kernel, "ipv4/tcp_wmem", Side::Send, text),
);

fn parts(side: Side) -> [Tunable; 3] {
    [Tunable::LeastStreamBuffer, Tunable::FirstStreamBuffer, Tunable::MostStreamBuffer]
        .map(|part| part(side))
}

fn sizes(kernel: &Kernel, side: Side) -> Result<Vec<u8>> {
    let [least, first, most] = parts(side).map(|part| tuning::get(kernel, part));
    line(format_args!("{least}\t{first}\t{most}"))
}

/// As on Linux, fewer numbers leave the later sizes as they are.
fn resize(kernel: &mut Kernel, path: &str, side: Side, text: &[u8]) -> Result<()> {
    let words = text.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    for (part, word) in parts(side).into_iter().zip(words) {
        obey(kernel, path, part, number_in(word)?.try_into().ok())?;
    }
    Ok(())
}

fn obey(kernel: &mut Kernel, path: &str, tunable: Tunable, value: Option<u32>) -> Result<()> {
    match value.is_some_and(|value| tuning::set(kernel, tunable, value)) {
        true => Ok(()),
        false => Err(Error::unsupported(format!("write:/proc/sys/net/{path}"), Errno::EACCES)),
    }
}
