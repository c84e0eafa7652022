//! The table of circuits, and what a relay does with each cell.
//!
//! Cells are passed on at once, except credit. That is held for a moment, in the hope that it can
//! share a packet with the circuit's next cell.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::{Duration, Instant};

use driftnet::{Cell, Message};
use slab::Slab;

use crate::exit::Exit;
use crate::links::{Leg, LinkId, Links};

/// A circuit's place in the table.
type Slot = usize;

struct Circuit {
    /// Toward the client.
    previous: Leg,
    role: Role,
}

enum Role {
    Passing { next: Leg, credit_passed: u32 },
    Exit(Exit),
}

struct HeldCredit {
    received: u32,
    until: Instant,
}

pub struct Router<'a> {
    pub links: Links<'a>,
    circuits: Slab<Circuit>,
    slots: BTreeMap<Leg, Slot>,
    held: BTreeMap<Slot, HeldCredit>,
    credit_delay: Duration,
    fix_stall: bool,
}

impl<'a> Router<'a> {
    pub fn new(links: Links<'a>, credit_delay: Duration, fix_stall: bool) -> Self {
        let (slots, held) = (BTreeMap::new(), BTreeMap::new());
        Self { links, circuits: Slab::new(), slots, held, credit_delay, fix_stall }
    }

    pub fn handle_cell(&mut self, link: LinkId, cell: Cell<'_>, now: Instant) {
        let leg = Leg { link, circuit: cell.circuit };
        match (self.slots.get(&leg).copied(), cell.message) {
            (None, Message::Create { path }) => self.create(leg, &path),
            // It was on its way when its circuit closed.
            (None, _) => {}
            (Some(slot), Message::Create { .. } | Message::Destroy) => self.destroy(slot),
            (Some(slot), message) if leg == self.circuits[slot].previous => {
                self.forward(slot, message, now);
            }
            (Some(slot), message) => self.backward(slot, message),
        }
    }

    pub fn handle_link_failure(&mut self, link: LinkId) {
        self.links.close(link);
        while let Some(slot) = any_circuit_on(&self.slots, link) {
            self.destroy(slot);
        }
    }

    /// Does what has fallen due, and writes out all that was sent in this turn of the loop.
    pub fn finish_turn(&mut self, now: Instant) {
        while let Some((&slot, _)) = self.held.iter().find(|(_, credit)| credit.until <= now) {
            self.release_credit(slot);
        }
        while let Err(link) = self.links.flush() {
            self.handle_link_failure(link);
        }
        self.links.close_idle(now, |link| any_circuit_on(&self.slots, link).is_none());
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.held.values().map(|credit| credit.until).min()
    }

    fn create(&mut self, previous: Leg, path: &[SocketAddrV4]) {
        let slot = self.circuits.vacant_key();
        let role = match path.split_first() {
            None => Role::Exit(Exit::default()),
            Some((&relay, rest)) => {
                let Ok(next) = self.links.leg_to(relay) else {
                    return self.links.send(previous, Message::Destroy);
                };
                self.links.send(next, Message::Create { path: rest.to_vec() });
                self.slots.insert(next, slot);
                Role::Passing { next, credit_passed: 0 }
            }
        };
        self.slots.insert(previous, slot);
        self.circuits.insert(Circuit { previous, role });
    }

    fn forward(&mut self, slot: Slot, message: Message<'_>, now: Instant) {
        let Circuit { previous, role } = &mut self.circuits[slot];
        match (role, message) {
            (Role::Exit(exit), message) => {
                let reply = |message: Message<'_>| self.links.send(*previous, message);
                if exit.handle(message, reply).is_break() {
                    self.remove(slot);
                }
            }
            // Credit is cumulative, so one that adds nothing isn't worth a cell.
            (Role::Passing { credit_passed, .. }, Message::Credit { received }) => {
                if received > *credit_passed {
                    let until = now + self.credit_delay;
                    self.held.entry(slot).or_insert(HeldCredit { received, until }).received =
                        received;
                }
            }
            (&mut Role::Passing { next, .. }, message) => {
                self.release_credit(slot);
                self.links.send(next, message);
            }
        }
    }

    fn backward(&mut self, slot: Slot, message: Message<'_>) {
        let is_last = message == Message::End;
        self.links.send(self.circuits[slot].previous, message);
        if is_last {
            self.remove(slot);
        }
    }

    fn release_credit(&mut self, slot: Slot) {
        let Some(HeldCredit { received, .. }) = self.held.remove(&slot) else { return };
        // The circuit may have closed while its credit was held.
        let Some(circuit) = self.circuits.get_mut(slot) else { return };
        if let Role::Passing { next, credit_passed } = &mut circuit.role {
            *credit_passed = received;
            self.links.send(*next, Message::Credit { received });
        }
    }

    fn destroy(&mut self, slot: Slot) {
        let circuit = self.remove(slot);
        self.links.send(circuit.previous, Message::Destroy);
        if let Role::Passing { next, .. } = circuit.role {
            self.links.send(next, Message::Destroy);
        }
    }

    fn remove(&mut self, slot: Slot) -> Circuit {
        let circuit = self.circuits.remove(slot);
        self.slots.remove(&circuit.previous);
        if let Role::Passing { next, .. } = &circuit.role {
            self.slots.remove(next);
        }
        // The planted bug: without this, held credit goes to the next circuit to take the slot.
        if self.fix_stall {
            self.held.remove(&slot);
        }
        circuit
    }
}

fn any_circuit_on(slots: &BTreeMap<Leg, Slot>, link: LinkId) -> Option<Slot> {
    let legs = Leg { link, circuit: 0 }..=Leg { link, circuit: u32::MAX };
    slots.range(legs).next().map(|(_, &slot)| slot)
}
