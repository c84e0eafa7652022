//! `$ANTITHESIS_STOP_FAULTS SECONDS`, which is `order quiet for=SECONDS`. It harms nothing and names no host, so it
//! needs neither `may_order` nor a roster.

use tidelock_protocol::order::{Order, Reading, Task};
use tidelock_protocol::world::HostFault;

use crate::prelude::*;

/// `words` are the script's path and its arguments, with a NUL between any two.
pub fn read(kernel: &Kernel, words: &[u8]) -> Reading {
    let argument = str::from_utf8(words).ok().and_then(|words| words.split_once('\0'));
    let lasts = argument.and_then(|(_, seconds)| span_of(seconds));
    let lasts = lasts.ok_or("$ANTITHESIS_STOP_FAULTS takes a number of seconds, such as 20")?;
    let quiet = Task::Strike { fault: HostFault::Quiet, lasts: Some(lasts) };
    let tasks = kernel.world.hosts().map(|host| (host, quiet)).collect();
    Ok(Order { steps: vec![tasks], ..Order::default() })
}

fn span_of(seconds: &str) -> Option<Span> {
    let (whole, fraction) = seconds.split_once('.').unwrap_or((seconds, ""));
    let (whole, nanos) = (whole.parse::<u32>().ok()?, format!("{fraction:0<9.9}").parse().ok()?);
    Some(Span::from_secs(whole.into()) + Span::from_nanos(nanos))
}
