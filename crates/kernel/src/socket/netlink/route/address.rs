//! Messages about addresses.

use core::net::IpAddr;

use linux_raw_sys::netlink::*;
use tidelock_net::routing::{Address, Prefix};

use super::{address_of, family_of, is_v4, octets, with_zero};
use crate::prelude::*;
use crate::socket::interfaces;
use crate::socket::netlink::wire::{Record, Request};
use crate::user::text_of;

/// `ifaddrmsg`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct IfAddrMsg {
    family: u8,
    prefix_bits: u8,
    flags: u8,
    scope: u8,
    index: u32,
}

/// A lifetime in seconds that never ends.
const FOR_EVER: u32 = u32::MAX;

/// `versions` says for each family that is asked for whether it is IPv4.
pub fn list(
    kernel: &Kernel,
    request: &Request,
    versions: impl Iterator<Item = bool>,
    is_strict: bool,
) -> Result<Vec<Record>> {
    let index = if is_strict { request.fixed::<IfAddrMsg>()?.index } else { 0 };
    if index != 0 {
        interfaces::with_index(kernel, index).ok_or(Errno::ENODEV)?;
    }
    let all = versions.flat_map(|is_v4| interfaces::addresses(kernel, is_v4));
    let chosen = all.filter(|(interface, _)| [0, interface.index].contains(&index));
    Ok(chosen.map(|(_, address)| record(kernel, address)).collect())
}

/// The fixed part, whether it is about IPv4, and the attributes `IFA_LOCAL` and `IFA_ADDRESS`.
fn parse(request: &Request) -> Result<(IfAddrMsg, bool, [Option<IpAddr>; 2])> {
    let asked: IfAddrMsg = request.fixed()?;
    let is_v4 = is_v4(request, asked.family)?;
    let address = |name| address_of::<IfAddrMsg>(request, name as u16, is_v4);
    Ok((asked, is_v4, [address(IFA_LOCAL)?, address(IFA_ADDRESS)?]))
}

fn label_in<'a>(request: &Request<'a>) -> Option<&'a [u8]> {
    request.attribute::<IfAddrMsg>(IFA_LABEL as u16).map(text_of)
}

pub fn add(kernel: &mut Kernel, request: &Request) -> Result<()> {
    let (asked, is_v4, [local, peer]) = parse(request)?;
    let local = local.or(peer.filter(|_| !is_v4));
    let local = local.filter(|&local| asked.prefix_bits <= Prefix::host(local).bits);
    let local = local.ok_or(Errno::EINVAL)?;
    let interface = interfaces::with_index(kernel, asked.index).ok_or(Errno::ENODEV)?;
    let lifetimes = request.attribute::<IfAddrMsg>(IFA_CACHEINFO as u16);
    let lifetimes =
        lifetimes.map(|bytes| <[u32; 2]>::read_from_prefix(bytes).map_err(|_| Errno::ERANGE));
    let ([preferred, valid], _) = lifetimes.unwrap_or(Ok(([FOR_EVER; 2], &[])))?;
    if valid == 0 || preferred > valid {
        return Err(Errno::EINVAL.into());
    }
    let end = |seconds| match seconds {
        FOR_EVER => Instant::NEVER,
        _ => kernel.now + Span::from_secs(seconds.into()),
    };
    let number = |name| request.number::<IfAddrMsg>(name as u16);
    let label = label_in(request).filter(|&label| is_v4 && label != interface.name.as_bytes());
    let broadcast = number(IFA_BROADCAST)?.filter(|&bits| is_v4 && bits != 0);
    let derived = IFA_F_PERMANENT | IFA_F_DEPRECATED | IFA_F_TENTATIVE;
    let deprecated = if preferred == 0 { IFA_F_DEPRECATED } else { 0 };
    let address = Address {
        peer: peer.unwrap_or(local),
        broadcast: broadcast.map(|bits| bits.to_ne_bytes().into()),
        scope: asked.scope,
        flags: number(IFA_FLAGS)?.unwrap_or(asked.flags.into()) & !derived | deprecated,
        label: label.map(|label| String::from_utf8_lossy(label).into()),
        metric: number(IFA_RT_PRIORITY)?.unwrap_or(0),
        preferred_until: end(preferred),
        valid_until: end(valid),
        ..Address::new(asked.index, local, asked.prefix_bits)
    };
    let replaces = request.has(NLM_F_REPLACE) && !request.has(NLM_F_EXCL);
    Ok(interfaces::reconfigure(kernel, |routing| routing.add_address(address, replaces))?)
}

pub fn delete(kernel: &mut Kernel, request: &Request) -> Result<()> {
    let (asked, is_v4, [local, peer]) = parse(request)?;
    let interface = interfaces::with_index(kernel, asked.index).ok_or(Errno::ENODEV)?.clone();
    let label = label_in(request);
    let is_meant = |own: &Address| {
        let has_network = |peer| own.network() == Prefix::around(peer, asked.prefix_bits);
        (own.interface, own.local.is_ipv4()) == (asked.index, is_v4)
            && if is_v4 {
                local.is_none_or(|local| own.local == local)
                    && label.is_none_or(|it| it == interfaces::label(&interface, own).as_bytes())
                    && peer.is_none_or(has_network)
            } else {
                (Some(own.local), own.prefix_bits) == (local.or(peer), asked.prefix_bits)
            }
    };
    Ok(interfaces::reconfigure(kernel, |routing| routing.remove_address(is_meant))?)
}

pub fn record(kernel: &Kernel, address: &Address) -> Record {
    let Address { local, peer, prefix_bits, scope, interface: index, .. } = *address;
    let left = |until: Instant| match until {
        Instant::NEVER => FOR_EVER,
        _ => ((until.max(kernel.now) - kernel.now).as_millis().div_ceil(1000)) as u32,
    };
    let lifetimes = [left(address.preferred_until), left(address.valid_until), 0, 0];
    let flags = address.flags | if lifetimes[1] == FOR_EVER { IFA_F_PERMANENT } else { 0 };
    let header =
        IfAddrMsg { family: family_of(local), prefix_bits, flags: flags as u8, scope, index };
    let interface = interfaces::with_index(kernel, index).filter(|_| local.is_ipv4());
    let label = interface.map(|interface| with_zero(interfaces::label(interface, address)));
    Record::new(RTM_NEWADDR as u16, &header)
        .with(IFA_ADDRESS as u16, &*octets(peer))
        .with_any(
            IFA_LOCAL as u16,
            Some(&*octets(local)).filter(|_| local.is_ipv4() || peer != local),
        )
        .with_any(IFA_BROADCAST as u16, address.broadcast.map(|it| it.octets()).as_ref())
        .with_any(IFA_LABEL as u16, label.as_deref())
        .with(IFA_FLAGS as u16, &flags)
        .with_any(IFA_RT_PRIORITY as u16, Some(&address.metric).filter(|&&metric| metric != 0))
        .with(IFA_CACHEINFO as u16, &lifetimes)
}
