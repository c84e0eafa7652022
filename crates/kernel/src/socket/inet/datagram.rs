//! UDP's and ping's datagrams, and their error queue.

use linux_raw_sys::net::*;
use tidelock_net::{self as net, Family, Fault, Protocol};

use super::{Inet, address, ancillary, networks, policy};
use crate::network::Network;
use crate::prelude::*;
use crate::socket::interfaces;
use crate::socket::message::family_of;
use crate::socket::options::{Settings, UDP_CORK, UDP_SEGMENT, timestamps};
use crate::socket::{Incoming, MessageFlags, Outgoing, Socket};

pub fn send(
    kernel: &mut Kernel,
    inet: &Inet,
    socket: &Socket,
    message: &mut Outgoing,
) -> Result<usize> {
    // Even a call that is refused leaves the socket bound.
    kernel.network.stack.ensure_port(inet.id)?;
    let corked = kernel.network.stack.corked_destination(inet.id);
    let destination = match message.destination {
        _ if corked.is_some() => corked,
        [] => None,
        bytes if inet.family == Family::V6 && family_of(bytes)? == AF_UNSPEC => None,
        bytes => Some(address::decode_destination(inet.family, bytes)?),
    };
    let destination = inet.forward_datagram(kernel, destination)?;
    let peer =
        |kernel: &Kernel| destination.or_else(|| kernel.network.stack.peer_address(inet.id).ok());
    // Linux's UDP over IPv6 doesn't look at the flag.
    if message.flags.contains(MessageFlags::OUT_OF_BAND)
        && (inet.family == Family::V4
            || inet.protocol != Protocol::Udp
            || peer(kernel).is_some_and(|it| it.ip().to_canonical().is_ipv4()))
    {
        return Err(Errno::EOPNOTSUPP.into());
    }
    let settings = socket.settings.borrow();
    let more = message.flags.contains(MessageFlags::MORE) || settings.is_on(SOL_UDP, UDP_CORK);
    let mut outgoing = net::Outgoing {
        destination,
        segment_bytes: settings.get(SOL_UDP, UDP_SEGMENT).unwrap_or(0) as u16,
        more: more && inet.protocol != Protocol::Ping,
        probe: message.flags.contains(MessageFlags::PROBE),
        dont_route: message.flags.contains(MessageFlags::DONT_ROUTE),
        interface: address::scope_of(message.destination).unwrap_or(0),
        ..Default::default()
    };
    if outgoing.interface != 0 && interfaces::with_index(kernel, outgoing.interface).is_none() {
        return Err(Errno::ENETUNREACH.into());
    }
    if !message.control.is_empty() {
        let is_v6 = peer(kernel).is_some_and(|peer| peer.ip().to_canonical().is_ipv6());
        ancillary::apply(kernel, message.control, is_v6, &mut outgoing)?;
    }
    timestamps::check_sending(kernel, &settings, message.control, || peer(kernel))?;
    let length = message.buffer.remaining();
    choose_interface(&kernel.network, inet, &settings, &mut outgoing)?;
    // Segmentation needs checksums.
    if outgoing.segment_bytes != 0
        && length > outgoing.segment_bytes.into()
        && settings.is_on(SOL_SOCKET, SO_NO_CHECK)
        && peer(kernel).is_some_and(|it| it.ip().to_canonical().is_ipv4())
    {
        return Err(Errno::EINVAL.into());
    }
    if (kernel.plan.is_pod || networks::of_caller(kernel).is_some())
        && inet.protocol == Protocol::Udp
        && let Some(peer) = peer(kernel)
    {
        policy::guard_datagram(kernel, inet.id, peer);
        networks::guard(kernel, peer);
    }
    let lent = message.buffer.lent_ahead(length);
    let fill = |piece: &mut [u8]| message.buffer.take(&kernel.user, piece).map_err(|_| Fault);
    match kernel.network.stack.send_lent_datagram(
        kernel.now,
        inet.id,
        (length, &lent),
        outgoing,
        fill,
    ) {
        Ok(()) => Ok(length),
        // Linux would leave the MTU for `recvmsg` to find.
        Err(net::Error::MessageTooLong)
            if [IPV6_RECVPATHMTU, IPV6_DONTFRAG].iter().all(|&it| settings.is_on(SOL_IPV6, it)) =>
        {
            Err(Error::unsupported("sendmsg:IPV6_RECVPATHMTU", Errno::EMSGSIZE))
        }
        Err(error) => Err(inet.stop_if_linux_sends(kernel, "sendmsg", error)),
    }
}

/// Applies `IP_UNICAST_IF`. Stops at a datagram that Linux would send between `lo` and another interface.
fn choose_interface(
    network: &Network,
    inet: &Inet,
    settings: &Settings,
    outgoing: &mut net::Outgoing,
) -> Result<()> {
    let preferred = settings.get(SOL_IP, IP_UNICAST_IF).or(settings.get(SOL_IPV6, IPV6_UNICAST_IF));
    let asked = match outgoing.interface {
        0 => u32::from_be(preferred.unwrap_or(0) as u32),
        index => index,
    };
    // If there is no way at all, the sending itself reports that.
    let only = if asked == 0 { None } else { network.stack.only_interface(inet.id, outgoing) };
    if only.is_some_and(|only| only != asked && [only, asked].contains(&net::LOOPBACK_INDEX)) {
        return Err(Error::unsupported("sendmsg:other_interface", Errno::ENETUNREACH));
    }
    outgoing.interface = only.map_or(outgoing.interface, |_| asked);
    Ok(())
}

pub fn receive(
    kernel: &mut Kernel,
    inet: &Inet,
    socket: &Socket,
    message: &mut Incoming,
) -> Result<usize> {
    if message.flags.contains(MessageFlags::ERROR_QUEUE) {
        return receive_error(kernel, inet, &socket.settings.borrow(), message);
    }
    if message.flags.contains(MessageFlags::OUT_OF_BAND) && inet.protocol != Protocol::Udp {
        return Err(Errno::EOPNOTSUPP.into());
    }
    let (peek, mut reported) = (message.is_peek(), 0);
    let drain = |payload: &[u8]| {
        reported = message.put_datagram(&kernel.user, payload).map_err(|_| Fault)?;
        Ok(())
    };
    let Some(datagram) = kernel.network.stack.receive_datagram(inet.id, peek, drain)? else {
        return message.end_of_datagrams();
    };
    if kernel.plan.is_pod {
        policy::note_datagram(kernel, inet.id, datagram.source);
    }
    message.source = address::encode_on(kernel.network.as_asked(inet.id, datagram.source), || {
        datagram.interface
    });
    ancillary::describe(kernel, inet, &socket.settings.borrow(), &datagram, &mut message.control);
    Ok(reported)
}

fn receive_error(
    kernel: &mut Kernel,
    inet: &Inet,
    settings: &Settings,
    message: &mut Incoming,
) -> Result<usize> {
    let error = kernel.network.stack.take_queued_error(inet.id).ok_or(Errno::EAGAIN)?;
    message.source = address::encode(error.destination);
    message.result_flags |= MessageFlags::ERROR_QUEUE;
    ancillary::describe_error(kernel, inet, settings, &error, &mut message.control);
    message.flags.remove(MessageFlags::TRUNCATED);
    Ok(message.put_datagram(&kernel.user, &error.payload)?)
}
