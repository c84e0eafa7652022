//! The NAT Port Mapping Protocol: RFC 6886. A client of its successor, PCP, is told to fall back to it (section 3.5).

use alloc::vec::Vec;
use core::net::SocketAddrV4;

use tidelock_protocol::Span;

use super::Nat;
use super::forwards::Forward;
use super::services::Asking;
use crate::wire::{TCP, UDP, u16_at};

pub const PORT: u16 = 5351;

const ANSWER: u8 = 128;
const SUCCESS: u8 = 0;
const UNSUPPORTED_VERSION: u8 = 1;
const OUT_OF_RESOURCES: u8 = 4;
const UNSUPPORTED_OPCODE: u8 = 5;

/// How many ports after the one that is asked for are tried.
const MAX_ATTEMPTS: usize = 128;

impl Nat {
    /// Any bytes at all are safe.
    pub(super) fn answer_nat_pmp(&mut self, asking: &Asking) -> Option<Vec<u8>> {
        let &[version, opcode @ ..ANSWER, ..] = asking.request else { return None };
        let (result, rest) = match (version, opcode) {
            (1.., _) => (UNSUPPORTED_VERSION, Vec::new()),
            (_, 0) => (SUCCESS, self.external.0.octets().into()),
            (_, 1) => self.map_port(asking, UDP)?,
            (_, 2) => self.map_port(asking, TCP)?,
            _ => (UNSUPPORTED_OPCODE, Vec::new()),
        };
        let epoch = self.services.uptime_seconds(asking.now).to_be_bytes();
        Some([&[0, ANSWER + opcode, 0, result][..], &epoch, &rest].concat())
    }

    /// Sections 3.3 and 3.4.
    fn map_port(
        &mut self,
        &Asking { now, client, request }: &Asking,
        protocol: u8,
    ) -> Option<(u8, Vec<u8>)> {
        let lifetime = *request.get(8..)?.first_chunk::<4>()?;
        let (to, wish) = (SocketAddrV4::new(client, u16_at(request, 4)), u16_at(request, 6));
        let answer =
            |port: u16| [&to.port().to_be_bytes()[..], &port.to_be_bytes(), &lifetime].concat();
        let table = &mut self.table;
        if lifetime == [0; 4] || to.port() == 0 {
            let is_meant =
                |own: SocketAddrV4| *own.ip() == client && [0, own.port()].contains(&to.port());
            table.forwards.delete(|key, forward| key.0 == protocol && is_meant(forward.to));
            return Some((SUCCESS, answer(0)));
        }
        let first = if wish == 0 { to.port() } else { wish };
        let mut candidates = (first..=u16::MAX).chain(1024..first).take(MAX_ATTEMPTS);
        let held = table.forwards.outbound(now, protocol, to.into());
        let Some(port) =
            held.or_else(|| candidates.find(|&port| table.is_free_for(now, (protocol, port), to)))
        else {
            return Some((OUT_OF_RESOURCES, answer(0)));
        };
        if table.forwards.get(now, (protocol, port)).is_none_or(|old| !old.is_fixed) {
            let expires = now + Span::from_secs(u32::from_be_bytes(lifetime).into());
            let forward = Forward { to, expires, is_fixed: false, description: "NAT-PMP".into() };
            table.forwards.insert((protocol, port), forward);
        }
        Some((SUCCESS, answer(port)))
    }
}
