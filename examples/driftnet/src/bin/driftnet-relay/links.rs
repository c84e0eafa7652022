//! A relay's connections. Circuits run forward only over links that their sender dialled, so the
//! two ends never compete for a circuit's number, and only the dialler closes an idle link.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddrV4;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use driftnet::{Cell, Link, Message, ReadBuffer};
use rustix::event::epoll::EventFlags;

/// A link with no circuit is kept for at least this long, in case another comes.
const IDLE_TIME: Duration = Duration::from_secs(5);

/// Never used twice.
pub type LinkId = u64;

/// One end of a circuit at this relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Leg {
    pub link: LinkId,
    pub circuit: u32,
}

struct Dialled {
    link: LinkId,
    last_circuit: u32,
    was_idle: bool,
}

pub struct Links<'a> {
    poller: &'a OwnedFd,
    open: BTreeMap<LinkId, Link>,
    dialled: BTreeMap<SocketAddrV4, Dialled>,
    /// Those with cells queued in this turn.
    to_flush: Vec<LinkId>,
    next_id: LinkId,
    next_sweep: Instant,
}

impl<'a> Links<'a> {
    pub fn new(poller: &'a OwnedFd) -> Self {
        let (open, dialled) = (BTreeMap::new(), BTreeMap::new());
        Self { poller, open, dialled, to_flush: Vec::new(), next_id: 0, next_sweep: Instant::now() }
    }

    pub fn accept(&mut self, listener: &OwnedFd) {
        match Link::accept(self.poller, self.next_id, listener) {
            Ok(link) => _ = self.add(link),
            Err(error) => eprintln!("can't accept a connection: {error}"),
        }
    }

    /// A leg for a new circuit to `relay`, on the link that we have to it or else on a new one.
    pub fn leg_to(&mut self, relay: SocketAddrV4) -> io::Result<Leg> {
        let usable = self.dialled.get_mut(&relay).filter(|old| self.open.contains_key(&old.link));
        if let Some(dialled) = usable {
            dialled.last_circuit += 1;
            dialled.was_idle = false;
            return Ok(Leg { link: dialled.link, circuit: dialled.last_circuit });
        }
        let link = self.add(Link::dial(self.poller, self.next_id, relay)?);
        self.dialled.insert(relay, Dialled { link, last_circuit: 1, was_idle: false });
        Ok(Leg { link, circuit: 1 })
    }

    fn add(&mut self, link: Link) -> LinkId {
        self.open.insert(self.next_id, link);
        self.next_id += 1;
        self.next_id - 1
    }

    pub fn handle_event<'b>(
        &mut self,
        link: LinkId,
        flags: EventFlags,
        buffer: &'b mut ReadBuffer,
    ) -> io::Result<impl Iterator<Item = Cell<'b>> + use<'b>> {
        let link = self.open.get_mut(&link).ok_or(io::ErrorKind::NotConnected)?;
        link.handle_event(self.poller, flags, buffer)
    }

    pub fn send(&mut self, leg: Leg, message: Message<'_>) {
        if let Some(link) = self.open.get_mut(&leg.link) {
            link.queue(&Cell { circuit: leg.circuit, message });
            self.to_flush.push(leg.link);
        }
    }

    /// Writes out what was sent, until that is done or a link fails.
    pub fn flush(&mut self) -> Result<(), LinkId> {
        while let Some(id) = self.to_flush.pop() {
            if let Some(link) = self.open.get_mut(&id) {
                link.flush(self.poller).map_err(|_| id)?;
            }
        }
        Ok(())
    }

    pub fn close(&mut self, link: LinkId) {
        self.open.remove(&link);
    }

    /// Now and then, closes the links that were idle the last time too.
    pub fn close_idle(&mut self, now: Instant, is_idle: impl Fn(LinkId) -> bool) {
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + IDLE_TIME;
        self.dialled.retain(|_, dialled| {
            let close = std::mem::replace(&mut dialled.was_idle, is_idle(dialled.link));
            if close {
                self.open.remove(&dialled.link);
            }
            !close
        });
    }
}
