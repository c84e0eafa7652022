//! Has a group of real processes run an [errand](tidelock_protocol::snapshot), between two turns.

use std::time::Duration;

use tidelock_protocol::HostId;
use tidelock_protocol::debug::{decode, encode};
use tidelock_protocol::mailbox::{Doorbell, Mailbox, TurnCommand, TurnReport};
use tidelock_protocol::snapshot::{PORTRAY, Portrait, REBUILD, Step};

use crate::shared_memory::{MailboxKey, SharedMemory};
use crate::{Error, cores};

/// How often a spent allowance is looked at.
const ALLOWANCE_PERIOD: Duration = Duration::from_millis(1);

/// The thread that asks.
#[derive(Clone, Copy)]
pub struct Caller<'a> {
    pub shared: &'a SharedMemory,
    pub worker: usize,
    pub cpu: usize,
    /// Fails once the attempt has been aborted.
    pub check: &'a dyn Fn() -> Result<(), Error>,
}

pub struct Errand<'a> {
    caller: Caller<'a>,
    group: Doorbell,
    key: MailboxKey,
    /// The group's pages stay where they are meanwhile.
    no_parking: parking_lot::RwLockReadGuard<'a, ()>,
}

fn damaged() -> Error {
    Error::Guest("a wild write has damaged a host's mailbox".into())
}

impl<'a> Errand<'a> {
    /// `host` is one of the `group`'s. No other thread may use the group's mailbox while the result lives.
    pub fn new(caller: Caller<'a>, group: Doorbell, host: HostId) -> Self {
        let Caller { shared, cpu, .. } = caller;
        let no_parking = shared.parking_turn.read();
        let mut errand = Self { caller, group, key: MailboxKey::new(group), no_parking };
        let (mailbox, worker) = (errand.mailbox(), shared.doorbell_of_worker(caller.worker));
        cores::pin_guest(mailbox.report.pid, cpu);
        mailbox.command =
            TurnCommand { host, next: worker, worker, cpu: cpu as u32, ..mailbox.command };
        mailbox.part.clear();
        errand
    }

    pub fn shared(&self) -> &'a SharedMemory {
        self.caller.shared
    }

    pub fn is_for_pack(&self) -> bool {
        self.shared().processes.pack_at(self.group).is_some()
    }

    /// So many `bytes` have been restored. Lets pages be parked, and waits until there is room for more.
    pub fn account_for(&mut self, bytes: u64) {
        let allowance = &self.shared().allowance;
        allowance.spend(bytes);
        parking_lot::RwLockReadGuard::unlocked_fair(&mut self.no_parking, || {
            while allowance.is_spent() {
                std::thread::sleep(ALLOWANCE_PERIOD);
            }
        });
    }

    fn mailbox(&mut self) -> &mut Mailbox {
        self.caller.shared.mailbox(&mut self.key)
    }

    fn call(&mut self, errand: u32) -> Result<TurnReport, Error> {
        let Caller { shared, worker, check, .. } = self.caller;
        self.mailbox().command.errand = errand;
        shared.ring(self.group, shared.doorbell_of_worker(worker));
        shared.wait_until(shared.doorbell_of_worker(worker), Duration::MAX);
        check()?;
        self.mailbox().command.errand = 0;
        Ok(self.mailbox().report)
    }

    /// Afterwards the group's processes sleep, and all that they know is in their memory or in the portrait.
    pub fn portray(&mut self) -> Result<Portrait, Error> {
        let mut reply = Vec::new();
        loop {
            let TurnReport { status, question, .. } = self.call(PORTRAY)?;
            match status {
                TurnReport::NEEDS_MOVE => cores::pin_guest(question as u32, self.caller.cpu),
                TurnReport::REPLIED => reply.extend(self.mailbox().debugger.contents()),
                TurnReport::PAUSED => return decode(&reply).ok_or_else(damaged),
                _ => return Err(damaged()),
            }
        }
    }

    /// The step is taken by the next [`Self::take_steps`] at the latest.
    pub fn add_step(&mut self, step: &Step<'_>) -> Result<(), Error> {
        let bytes = encode(step);
        if !self.mailbox().part.push(&[&bytes]) {
            self.take_steps()?;
            self.mailbox().part.set(&bytes).then_some(()).ok_or_else(damaged)?;
        }
        Ok(())
    }

    /// Returns the id of the process that has taken the last.
    pub fn take_steps(&mut self) -> Result<u32, Error> {
        let report = self.call(REBUILD)?;
        self.mailbox().part.clear();
        Ok(report.pid)
    }
}
