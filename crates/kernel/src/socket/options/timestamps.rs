//! Telling a receiver when its datagram arrived.
//!
//! `eth0` is like an interface whose driver stamps nothing that it sends, so a sender may ask for such
//! stamps, and gets none. Linux's `lo` always does, so there that stops the run.

use core::net::SocketAddr;

use linux_raw_sys::net::{self, *};

use super::Settings;
use crate::prelude::*;
use crate::socket::control::{self, ControlWriter};
use crate::socket::interfaces;
use crate::time::{Timespec, Timeval};

/// A socket has at most one of these on.
pub(super) const SIMPLE: [u32; 4] =
    [SO_TIMESTAMP_OLD, SO_TIMESTAMP_NEW, SO_TIMESTAMPNS_OLD, SO_TIMESTAMPNS_NEW];
const STAMPINGS: [u32; 2] = [SO_TIMESTAMPING_OLD, SO_TIMESTAMPING_NEW];

// Of the `SOF_TIMESTAMPING_*` flags.
const SOF_TIMESTAMPING_RX_SOFTWARE: i32 = net::SOF_TIMESTAMPING_RX_SOFTWARE as i32;
const SOF_TIMESTAMPING_SOFTWARE: i32 = net::SOF_TIMESTAMPING_SOFTWARE as i32;
const SOF_TIMESTAMPING_TX_SOFTWARE: i32 = net::SOF_TIMESTAMPING_TX_SOFTWARE as i32;
const SOF_TIMESTAMPING_TX_SCHED: i32 = net::SOF_TIMESTAMPING_TX_SCHED as i32;
const SOF_TIMESTAMPING_TX_ACK: i32 = net::SOF_TIMESTAMPING_TX_ACK as i32;
const KNOWN: i32 = (1 << 17) - 1;

/// The value of `SO_TIMESTAMPING`, as an option or as a control message.
pub fn check_flags(flags: i32) -> Result<i32> {
    if flags & !KNOWN != 0 {
        return Err(Errno::EINVAL.into());
    }
    // Linux makes these two itself, whatever the driver.
    if flags & (SOF_TIMESTAMPING_TX_SCHED | SOF_TIMESTAMPING_TX_ACK) != 0 {
        return Err(Error::unsupported("setsockopt:SO_TIMESTAMPING", Errno::EINVAL));
    }
    Ok(flags)
}

/// Stops at a send that asks to be stamped, by an option or a control message, if it goes by `lo`.
pub fn check_sending(
    kernel: &Kernel,
    settings: &Settings,
    control: &[u8],
    peer: impl FnOnce() -> Option<SocketAddr>,
) -> Result<()> {
    let messages = control::parse(control).map_while(Result::ok);
    let asked = messages.filter(|it| it.level == SOL_SOCKET && STAMPINGS.contains(&it.kind));
    let mut flags = (asked.filter_map(|message| message.value::<i32>().ok()))
        .chain(STAMPINGS.into_iter().filter_map(|name| settings.get(SOL_SOCKET, name)));
    let is_own = |peer: SocketAddr| interfaces::routing(kernel).is_own(peer.ip().to_canonical());
    if flags.any(|it| it & SOF_TIMESTAMPING_TX_SOFTWARE != 0) && peer().is_some_and(is_own) {
        return Err(Error::unsupported("sendmsg:SOF_TIMESTAMPING_TX_SOFTWARE", Errno::EINVAL));
    }
    Ok(())
}

/// Whether a receiver has asked for any kind of stamp.
pub fn are_wanted(settings: &Settings) -> bool {
    SIMPLE.into_iter().any(|name| settings.is_on(SOL_SOCKET, name))
        || stampings(settings).next().is_some()
}

/// The forms of `SO_TIMESTAMPING` that ask for the time of arrival.
fn stampings(settings: &Settings) -> impl Iterator<Item = u32> {
    STAMPINGS.into_iter().filter(|&name| {
        let flags = settings.get(SOL_SOCKET, name).unwrap_or(0);
        flags & SOF_TIMESTAMPING_RX_SOFTWARE != 0 && flags & SOF_TIMESTAMPING_SOFTWARE != 0
    })
}

pub fn stamp(kernel: &Kernel, settings: &Settings, arrival: Instant, control: &mut ControlWriter) {
    let time = || kernel.realtime() - (kernel.now - arrival);
    match SIMPLE.into_iter().find(|&name| settings.is_on(SOL_SOCKET, name)) {
        Some(name @ (SO_TIMESTAMP_OLD | SO_TIMESTAMP_NEW)) => {
            control.put(SOL_SOCKET, name, &Timeval::from(time()));
        }
        Some(name) => control.put(SOL_SOCKET, name, &Timespec::from(time())),
        None => {}
    }
    for name in stampings(settings) {
        // The other two are for stamps by hardware.
        control.put(SOL_SOCKET, name, &[time(), Span::ZERO, Span::ZERO].map(Timespec::from));
    }
}
