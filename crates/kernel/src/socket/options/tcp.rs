//! The options of level `SOL_TCP`.

use linux_raw_sys::net::*;
use tidelock_net::State;
use tidelock_protocol::table;
use tidelock_protocol::world::network::CongestionControl;

use super::ip::id_of;
use super::{Level, Rule, bytes_of, number, value_of};
use crate::prelude::*;
use crate::socket::Socket;
use crate::socket::tcp_info::LinuxTcpInfo;
use crate::user::text_of;

/// Linux's `TCP_CA_NAME_MAX`.
const CONGESTION_NAME_BYTES: usize = 16;
const FIN_TIMEOUT_SECONDS: i32 = 60;
const MAX_SECONDS: i32 = i16::MAX as i32;

pub static LEVEL: Level = Level {
    settings: &[
        number(
            TCP_NODELAY,
            0,
            Rule::Custom(|kernel, socket, on| push_if(on != 0, kernel, socket, on)),
        )
        .sets(|options, on| options.no_delay = on != 0),
        number(
            TCP_CORK,
            0,
            Rule::Custom(|kernel, socket, on| push_if(on == 0, kernel, socket, on)),
        )
        .sets(|options, on| options.cork = on != 0),
        number(TCP_KEEPIDLE, 7200, Rule::Between(1, MAX_SECONDS))
            .sets(|options, idle| options.keepalive_idle = seconds(idle)),
        number(TCP_KEEPINTVL, 75, Rule::Between(1, MAX_SECONDS))
            .sets(|options, interval| options.keepalive_interval = seconds(interval)),
        number(TCP_KEEPCNT, 9, Rule::Between(1, 127))
            .sets(|options, probes| options.keepalive_probes = probes as u8),
        number(TCP_SYNCNT, 6, Rule::Between(1, 127))
            .sets(|options, retries| options.syn_retries = retries as u8),
        number(TCP_USER_TIMEOUT, 0, Rule::Between(0, i32::MAX)).sets(|options, millis| {
            options.user_timeout = (millis != 0).then_some(Span::from_millis(millis as u64));
        }),
        number(TCP_NOTSENT_LOWAT, 0, Rule::Between(i32::MIN, i32::MAX)).sets(|options, bytes| {
            options.unsent_low_water_bytes = (bytes != 0).then_some(bytes as u32);
        }),
        number(TCP_WINDOW_CLAMP, 0, Rule::Custom(window_clamp)).sets(|options, bytes| {
            options.window_clamp_bytes = (bytes != 0).then_some(bytes as u32);
        }),
        number(TCP_MAXSEG, 0, Rule::Custom(max_segment)).sets(|options, bytes| {
            options.max_segment_bytes = (bytes != 0).then_some(bytes as u16)
        }),
        number(TCP_LINGER2, FIN_TIMEOUT_SECONDS, Rule::Custom(fin_timeout))
            .sets(|options, timeout| options.fin_timeout = seconds(timeout)),
        number(TCP_DEFER_ACCEPT, 0, Rule::Custom(defer_accept))
            .sets(|options, delay| options.defer_accept = seconds(delay)),
        number(TCP_INQ, 0, Rule::Between(0, 1)),
        // By Linux's default no server gives out a cookie, so that every handshake is a plain one.
        number(TCP_FASTOPEN, 0, Rule::Between(0, i32::MAX)),
        number(TCP_FASTOPEN_CONNECT, 0, Rule::Between(0, 1)),
        // Linux keeps it only for old programs.
        number(TCP_THIN_DUPACK, 0, Rule::Between(0, 1)),
    ],
    get,
    set,
    missing: table![
        TCP_MD5SIG TCP_MD5SIG_EXT TCP_THIN_LINEAR_TIMEOUTS TCP_REPAIR TCP_REPAIR_QUEUE TCP_QUEUE_SEQ
        TCP_REPAIR_OPTIONS TCP_REPAIR_WINDOW TCP_TIMESTAMP TCP_SAVE_SYN TCP_SAVED_SYN
        TCP_FASTOPEN_KEY TCP_FASTOPEN_NO_COOKIE TCP_ZEROCOPY_RECEIVE TCP_TX_DELAY TCP_AO_ADD_KEY
        TCP_AO_DEL_KEY TCP_AO_INFO TCP_AO_GET_KEYS TCP_AO_REPAIR TCP_RTO_MAX_MS TCP_RTO_MIN_US
        TCP_DELACK_MAX_US
    ],
};

fn get(kernel: &mut Kernel, socket: &Socket, name: u32) -> Result<Option<Vec<u8>>> {
    let info = || kernel.network.stack.tcp_info(kernel.now, id_of(socket));
    let is_unconnected = || matches!(info().state, State::Closed | State::Listen);
    Ok(Some(match name {
        TCP_QUICKACK if is_unconnected() => {
            bytes_of(socket.settings.borrow().get(SOL_TCP, name).unwrap_or(1))
        }
        TCP_INFO => bytes_of(LinuxTcpInfo::from(info())),
        TCP_QUICKACK => bytes_of(u32::from(info().quick_ack)),
        TCP_MAXSEG if is_unconnected() => {
            let asked = kernel.network.stack.options(id_of(socket)).max_segment_bytes;
            bytes_of(asked.map_or(TCP_MSS_DEFAULT, u32::from))
        }
        TCP_MAXSEG => bytes_of(info().snd_mss),
        TCP_WINDOW_CLAMP if !is_unconnected() && !socket.settings.borrow().is_on(SOL_TCP, name) => {
            bytes_of(info().window_clamp_bytes)
        }
        TCP_CONGESTION => {
            let control = kernel.network.stack.options(id_of(socket)).congestion_control;
            let mut name = Vec::from(control.name());
            name.resize(CONGESTION_NAME_BYTES, 0);
            name
        }
        TCP_CC_INFO | TCP_ULP => Vec::new(),
        TCP_IS_MPTCP => bytes_of(0_u32),
        _ => return Ok(None),
    }))
}

fn set(kernel: &mut Kernel, socket: &Socket, name: u32, bytes: &[u8]) -> Result<bool> {
    match name {
        TCP_QUICKACK => {
            let on = value_of::<i32>(bytes)? != 0;
            socket.settings.borrow_mut().set(SOL_TCP, name, on.into());
            kernel.network.stack.set_quick_ack(kernel.now, id_of(socket), on);
        }
        TCP_CONGESTION | TCP_ULP if bytes.is_empty() => return Err(Errno::EINVAL.into()),
        TCP_CONGESTION => {
            let control = CongestionControl::named(text_of(bytes)).ok_or(Errno::ENOENT)?;
            super::configure(kernel, socket, |options| options.congestion_control = control);
        }
        // As a Linux that has no such module loaded. Kernel TLS is one.
        TCP_ULP => return Err(Errno::ENOENT.into()),
        _ => return Ok(false),
    }
    Ok(true)
}

/// To set either of two flags sends what is being held back, even if the flag was so already.
fn push_if(pushes: bool, kernel: &mut Kernel, socket: &Socket, on: i32) -> Result<i32> {
    if pushes {
        kernel.network.stack.push(kernel.now, id_of(socket));
    }
    Ok((on != 0).into())
}

fn seconds(count: i32) -> Span {
    Span::from_secs(count.max(0) as u64)
}

fn max_segment(_: &mut Kernel, _: &Socket, bytes: i32) -> Result<i32> {
    if matches!(bytes, 0 | 88..=32767) { Ok(bytes) } else { Err(Errno::EINVAL.into()) }
}

fn window_clamp(_: &mut Kernel, _: &Socket, bytes: i32) -> Result<i32> {
    Ok(if bytes == 0 { 0 } else { bytes.max(1152) })
}

fn fin_timeout(_: &mut Kernel, _: &Socket, seconds: i32) -> Result<i32> {
    Ok(if seconds == 0 { FIN_TIMEOUT_SECONDS } else { seconds.clamp(-1, 120) })
}

/// Linux counts it in retransmissions of the SYN-ACK, so it is rounded up to one of those.
fn defer_accept(_: &mut Kernel, _: &Socket, seconds: i32) -> Result<i32> {
    let timeouts = (0..255).map(|retry| (1 << retry.min(7)).min(120));
    Ok(timeouts.fold(0, |total, timeout| if total < seconds { total + timeout } else { total }))
}
