//! What a worker exchanges with one host through its mailbox: the command and the packets before a turn, requests during
//! it, and the report, the packets and the records after it.

use std::mem::take;
use std::time::Duration;

use tidelock_protocol::mailbox::{Doorbell, Mailbox, TurnCommand, TurnReport};
use tidelock_protocol::{HostId, Instant, Span};

use super::{TURNS_AHEAD, Worker};
use crate::attempted::Abort;
use crate::peers::Peers;
use crate::run_state::MailboxAccess;
use crate::scheduler::Turn;
use crate::shared_memory::MailboxKey;
use crate::spool::Deferral;
use crate::{Error, cores, requests, traps};

const COST_OF_A_TURN: Duration = Duration::from_micros(15);
const COST_OF_A_RECORD: Duration = Duration::from_nanos(1200);

impl Worker<'_> {
    /// Finds and prefetches the packets for the turn with this `index` in the batch.
    pub(super) fn take_due(
        &mut self,
        index: usize,
        Turn { host, horizon, .. }: Turn,
        mailbox: Doorbell,
    ) {
        let (slot, due) =
            (&self.state.hosts[host.index()], &mut self.due[index % (TURNS_AHEAD + 1)]);
        slot.inbound.lock().take_due(horizon, due);
        let bytes = due.prefetch().min(4096);
        self.state.shared.prefetch_inbox(mailbox, bytes);
        if self.state.transcripts.is_some() {
            slot.access.lock().unwritten.prefetch_room(bytes);
        }
    }

    pub(super) fn write_command(
        &mut self,
        index: usize,
        Turn { host, horizon, lone_horizon, min_reply_delay, .. }: Turn,
        mailbox: Doorbell,
        next: Doorbell,
        is_last: bool,
    ) {
        let state = self.state;
        let cpu = state.cores.of(self.index);
        let MailboxAccess {
            key, cpu: host_cpu, is_trimmable, beats, unwritten, kept, peers, ..
        } = &mut *state.hosts[host.index()].access.lock();
        let last_cpu = match state.placement.processes.pack_at(mailbox) {
            None => host_cpu.replace(cpu as u32),
            // A pack's first mailbox names its process.
            Some(pack) if mailbox == state.placement.doorbell_of(host) => {
                state.pack_cpus[pack].lock().replace(cpu as u32)
            }
            Some(_) => Some(cpu as u32),
        };
        (*key, *is_trimmable) = (MailboxKey::new(mailbox), false);
        let mailbox = state.shared.mailbox(key);
        if last_cpu != Some(cpu as u32) {
            cores::pin_guest(mailbox.report.pid, cpu);
        }
        let (is_last, worker, cpu) = (is_last.into(), self.doorbell, cpu as u32);
        mailbox.report.status = TurnReport::NOT_YET;
        *mailbox.beats.get_mut() = beats.count();
        mailbox.command = TurnCommand {
            horizon,
            min_reply_delay,
            is_last,
            errand: 0,
            has_more_packets: 0,
            has_request: 0,
            drops_packets: 0,
            reaches_shell: 0,
            host,
            trusted_peer: self.trusted_peers[index],
            next,
            worker,
            cpu,
        };
        let due = &mut self.due[index % (TURNS_AHEAD + 1)];
        let next_arrival = state.deliver(host, due, mailbox, (unwritten, kept, peers));
        if let Some(transcripts) = state.transcripts.filter(|_| is_last != 0) {
            transcripts.end_packets(host, take(unwritten));
        }
        // A host that runs alone may go on past `horizon`, but not past a packet that it lacks.
        mailbox.command.horizon = next_arrival.clamp(horizon, lone_horizon);
        mailbox.command.reaches_shell = (mailbox.command.horizon > state.shell_time()).into();
    }

    /// Does what a host asks for in the middle of its turn. False if its turn is over.
    pub(super) fn serve(&mut self, host: HostId) -> Result<bool, Abort> {
        let state = self.state;
        let slot = &state.hosts[host.index()];
        let MailboxAccess { key, unwritten, kept, peers, .. } = &mut *slot.access.lock();
        let mailbox = state.shared.mailbox(key);
        if matches!(mailbox.report.status, TurnReport::PAUSED | TurnReport::STOPPED) {
            return Ok(false);
        }
        if mailbox.report.status == TurnReport::CANNOT_BE_PACKED {
            return Err(state.cannot_pack(host, mailbox.report.obstacle));
        }
        if mailbox.report.status == TurnReport::NEEDS_WORK_MEASURED {
            state.measurer.serve(state, host, kept, mailbox)?;
            return Ok(true);
        }
        if mailbox.report.status == TurnReport::TELLS_SHELL {
            self.collect(host, mailbox, peers)?;
            self.router.route(&mut self.expected)?;
            state.tell_shell(host, mailbox)?;
            return Ok(true);
        }
        if mailbox.report.status != TurnReport::NEEDS_EXCHANGE {
            let (name, began) = (state.world.name(host), traps::wall_clock());
            let served = state.on_inputs.time(|| {
                requests::serve(state.shared, state.inputs, name, mailbox, &mut self.program)
            });
            self.on_requests += traps::wall_clock() - began;
            return served;
        }
        self.collect(host, mailbox, peers)?;
        self.router.route(&mut self.expected)?;
        if mailbox.inbox.contents().is_empty() && mailbox.command.has_more_packets != 0 {
            let due = &mut self.due[0];
            slot.inbound.lock().take_due(Instant::ZERO, due);
            due.prefetch();
            state.deliver(host, due, mailbox, (unwritten, kept, peers));
        }
        Ok(true)
    }

    pub(super) fn read_report(&mut self, turn: Turn, chain: Duration) -> Result<(), Abort> {
        let (state, host) = (self.state, turn.host);
        let access = &mut *state.hosts[host.index()].access.lock();
        access.beats.add(chain);
        access.is_trimmable = true;
        let mailbox = state.shared.mailbox(&mut access.key);
        self.records += u64::from(mailbox.report.records);
        self.costs.push((host, COST_OF_A_TURN + COST_OF_A_RECORD * mailbox.report.records));
        self.collect(host, mailbox, &mut access.peers)?;
        let TurnReport { status, time, obstacle, client_sockets, .. } = mailbox.report;
        if obstacle != 0 && !std::mem::replace(&mut access.is_unpackable, true) {
            state.findings.lock().unpackable.push(host);
        }
        if turn.since < state.hosts[host.index()].start_window_end {
            self.starts.push((self.costs.len() - 1, turn.since..mailbox.command.horizon));
        }
        if self.is_early {
            state.early_starts.note_end_of_turn(turn, mailbox.command.horizon)?;
        }
        let horizon = mailbox.command.horizon;
        let reached = match status {
            TurnReport::PAUSED if time >= horizon => {
                self.paused.push((host, time.min(state.next_turn_for_shell(horizon))));
                horizon
            }
            TurnReport::STOPPED => {
                self.stopped.push((host, time));
                horizon.min(time + Span::from_nanos(1))
            }
            _ => return Err(state.damaged(host).into()),
        };
        if !state.bets.are_made() || turn.since == Instant::NEVER {
            return Ok(());
        }
        access.peers.note_sockets(client_sockets, turn.since);
        let mut inbound = state.hosts[host.index()].inbound.lock();
        if horizon < turn.horizon && status == TurnReport::PAUSED {
            // The host has written to a new peer, whose reply may precede what is left in the inbox.
            let left = mailbox.inbox.contents();
            self.router.post(left).ok_or_else(|| state.damaged(host))?;
            inbound.requeue_overflow();
            access.kept.take_back(left.len());
            if let Some(transcripts) = state.transcripts {
                transcripts.take_back(host, &mut access.unwritten, left.len());
            }
        }
        inbound.reached = inbound.reached.max(reached);
        if inbound.next_arrival() < reached && !state.is_interrupted() {
            return Err(state.bets.lose());
        }
        Ok(())
    }

    /// Stores a host's records, or leaves that to a worker that has nothing else to do.
    fn pass_on(&self, host: HostId, frames: &[u8]) -> Result<(), Error> {
        let state = self.state;
        if self.may_defer
            && let Some(helper) = state.scheduler.spare_worker()
            && let Deferral::Accepted { wants_help } = state.spool.defer(host, frames)
        {
            wants_help.then(|| state.parkers[helper].unpark());
            return Ok(());
        }
        state.store(host, frames)
    }

    /// Empties a host's outbox and records.
    fn collect(
        &mut self,
        host: HostId,
        mailbox: &mut Mailbox,
        peers: &mut Peers,
    ) -> Result<(), Error> {
        let state = self.state;
        self.router.post(mailbox.outbox.contents()).ok_or_else(|| state.damaged(host))?;
        if state.bets.follows_peers() {
            peers.note_sent(state.world, host, mailbox.outbox.contents());
        }
        mailbox.outbox.clear();
        if std::mem::take(&mut mailbox.report.has_frames) != 0 {
            self.pass_on(host, mailbox.records.contents())?;
            mailbox.records.clear();
            if state.follows_output {
                state.observers.drain_echo(mailbox);
            }
        }
        Ok(())
    }
}
