//! The table of interfaces, and what follows when one comes up or goes down.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::net::{Ipv4Addr, Ipv6Addr};

use tidelock_protocol::packet::MTU;
use tidelock_protocol::world::link_local_for;

use super::{Address, Entry, Routing, Target, scope};
use crate::PerFamily;

pub const LOOPBACK_INDEX: u32 = 1;
pub const ETHERNET_INDEX: u32 = 2;
/// What stands for an index in the settings that Linux calls `all` and `default`.
pub const ALL_INTERFACES: u32 = 0;
pub const NEW_INTERFACES: u32 = u32::MAX;

/// RFC 8200, section 5. An interface with a lower MTU has no IPv6.
pub const MIN_V6_MTU: u32 = 1280;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum InterfaceKind {
    Loopback,
    /// The host's link to the network.
    Ethernet,
    /// It only holds addresses, and drops what is sent by it.
    Dummy,
    /// A program reads what is sent by it, and writes what it receives.
    Tunnel(TunnelMode),
}

/// What the program that has made a tunnel has asked for. The stack only keeps it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct TunnelMode {
    /// Those of `TUNSETIFF`.
    pub flags: u16,
    pub owner: Option<u32>,
    pub group: Option<u32>,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Interface {
    pub index: u32,
    pub name: Box<str>,
    pub kind: InterfaceKind,
    pub is_up: bool,
    pub has_carrier: bool,
    /// Linux's flags that have been turned from their defaults, and that change no packet's way.
    pub toggled_flags: u32,
    pub mtu: u32,
    /// `txqueuelen`.
    pub queue_packets: u32,
    pub hardware_address: [u8; 6],
    pub settings: Settings,
}

/// What `/proc/sys/net` has for each interface.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Settings {
    pub forwards: PerFamily<bool>,
    /// The opposite of `disable_ipv6`.
    pub has_ipv6: bool,
    /// Whether it gets a link-local address when it comes up: `addr_gen_mode` is not `none`.
    pub makes_link_local: bool,
    /// `rp_filter`: 1 if the way back to a packet's source must be by this interface, and 2 if there only must be one.
    pub reverse_path_filter: u8,
    /// `accept_local`.
    pub accepts_local: bool,
    /// Whether a secondary address takes the place of its primary one when that goes.
    pub promotes_secondaries: bool,
}

impl Settings {
    pub(super) const USUAL: Self = Self {
        forwards: PerFamily::both(false),
        has_ipv6: true,
        makes_link_local: true,
        reverse_path_filter: 0,
        accepts_local: false,
        promotes_secondaries: false,
    };
}

impl Interface {
    pub(super) fn new(index: u32, name: &str, kind: InterfaceKind, settings: Settings) -> Self {
        Self {
            index,
            name: name.into(),
            kind,
            is_up: false,
            has_carrier: true,
            toggled_flags: 0,
            mtu: MTU as u32,
            queue_packets: 1000,
            hardware_address: [0; 6],
            settings,
        }
    }

    pub fn is_loopback(&self) -> bool {
        self.kind == InterfaceKind::Loopback
    }

    pub fn is_running(&self) -> bool {
        self.is_up && self.has_carrier
    }

    pub fn can_have_ipv6(&self) -> bool {
        self.settings.has_ipv6 && self.mtu >= MIN_V6_MTU
    }

    /// What netlink says of it. Its settings under `/proc/sys` are no part of that.
    fn as_announced(&self) -> Self {
        Self { settings: Settings::USUAL, ..self.clone() }
    }
}

impl Routing {
    pub fn interfaces(&self) -> &[Interface] {
        &self.interfaces
    }

    pub fn interface(&self, index: u32) -> Option<&Interface> {
        self.interfaces.iter().find(|interface| interface.index == index)
    }

    pub fn interface_named(&self, name: &[u8]) -> Option<&Interface> {
        self.interfaces.iter().find(|interface| interface.name.as_bytes() == name)
    }

    /// Those of the interface with this index, or of [`ALL_INTERFACES`] or [`NEW_INTERFACES`].
    pub fn settings(&self, index: u32) -> Option<Settings> {
        match index {
            ALL_INTERFACES => Some(self.settings_of_all),
            NEW_INTERFACES => Some(self.settings_of_new),
            _ => self.interface(index).map(|interface| interface.settings),
        }
    }

    pub fn change_settings(&mut self, index: u32, change: impl FnOnce(&mut Settings)) {
        match index {
            ALL_INTERFACES => change(&mut self.settings_of_all),
            NEW_INTERFACES => change(&mut self.settings_of_new),
            _ => self.change_interface(index, |interface| change(&mut interface.settings)),
        }
    }

    /// The same, and a change for all interfaces is also made to each, and to those to come.
    pub fn spread_settings(&mut self, index: u32, change: impl Fn(&mut Settings)) {
        let each = self.interfaces.iter().map(|interface| interface.index).chain([NEW_INTERFACES]);
        for index in Vec::from_iter(each.filter(|_| index == ALL_INTERFACES).chain([index])) {
            self.change_settings(index, &change);
        }
    }

    /// The higher of what an interface and all interfaces have for a setting.
    pub(super) fn in_force<T: Ord>(&self, index: u32, setting: fn(Settings) -> T) -> T {
        setting(self.settings(index).unwrap_or(self.settings_of_all))
            .max(setting(self.settings_of_all))
    }

    /// Returns the index of the new interface, which is down. No interface has its `name` yet.
    pub fn add_interface(&mut self, name: &str, kind: InterfaceKind) -> u32 {
        self.last_index += 1;
        let (index, [a, b, c, d]) = (self.last_index, self.attachment.v4.octets());
        let mut new = Interface::new(index, name, kind, self.settings_of_new);
        match kind {
            InterfaceKind::Tunnel(_) => new.queue_packets = 500,
            _ => new.hardware_address = [2, index as u8, a, b, c, d],
        }
        self.note(Entry::Interface(new.clone()), false);
        self.interfaces.push(new);
        index
    }

    pub fn remove_interface(&mut self, index: u32) {
        self.change_interface(index, |interface| interface.is_up = false);
        self.remove_addresses(|address| address.interface == index);
        self.routes.retain(|route| !route.uses(index));
        if let Some(place) = self.interfaces.iter().position(|other| other.index == index) {
            let gone = self.interfaces.remove(place);
            self.note(Entry::Interface(gone), true);
        }
    }

    /// Does nothing if there is no such interface. `change` leaves the index alone.
    pub fn change_interface(&mut self, index: u32, change: impl FnOnce(&mut Interface)) {
        let Some(interface) = self.interfaces.iter_mut().find(|each| each.index == index) else {
            return;
        };
        let before = interface.clone();
        change(interface);
        let after = interface.clone();
        if before.as_announced() != after.as_announced() {
            self.note(Entry::Interface(after.clone()), false);
        }
        if before.is_running() && !after.is_running() {
            self.remove_next_hop_objects(
                |it| matches!(it.target, Target::Hop(hop) if hop.interface == index),
            );
        }
        if before.is_up && !after.is_up {
            // Linux announces the end of IPv6's routes, and not that of IPv4's.
            self.drop_v4_routes_by(index, scope::HOST);
        }
        if before.is_up && !after.is_up || before.can_have_ipv6() && !after.can_have_ipv6() {
            self.remove_routes(|route| route.uses(index) && route.to.address.is_ipv6());
            self.remove_addresses(|address| address.interface == index && address.local.is_ipv6());
        }
        if after.is_up && !before.is_up {
            let own = Vec::from_iter(self.addresses_on(index).cloned());
            for address in &own {
                self.add_routes_of(address);
            }
        }
        let is_ready = |interface: &Interface| interface.is_running() && interface.can_have_ipv6();
        if after.is_up && !before.is_up || is_ready(&after) && !is_ready(&before) {
            self.add_automatic_addresses(index);
        }
    }

    /// Adds what Linux gives an interface that is up, unless the interface has that already.
    pub(super) fn add_automatic_addresses(&mut self, index: u32) {
        let Some(interface) = self.interface(index).filter(|it| it.is_running()).cloned() else {
            return;
        };
        let own = self.attachment.v4;
        let link_local = match interface.kind {
            InterfaceKind::Loopback => {
                _ = self.add_address(Address::new(index, Ipv4Addr::LOCALHOST.into(), 8), false);
                _ = self.add_address(Address::new(index, Ipv6Addr::LOCALHOST.into(), 128), false);
                return;
            }
            InterfaceKind::Ethernet => link_local_for(own),
            InterfaceKind::Tunnel(_) | InterfaceKind::Dummy => {
                // Linux draws it. It only has to differ from those of the tunnel's other ends.
                let key = u64::from(own.to_bits()) << 32 | u64::from(index);
                let low_bits = key.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1 << 63;
                Ipv6Addr::from_bits(0xfe80 << 112 | u128::from(low_bits))
            }
        };
        if interface.can_have_ipv6() {
            self.add_multicast_route(index);
            if interface.settings.makes_link_local {
                _ = self.add_address(Address::new(index, link_local.into(), 64), false);
            }
        }
    }
}
