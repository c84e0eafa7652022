//! Saving a whole run at a pause: whether that is worth its cost, and what the snapshot holds.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::{HostId, Instant};

use super::{Progress, RunSnapshots};
use crate::attempted::Abort;
use crate::census::Census;
use crate::parking::Thrift;
use crate::run_state::RunState;
use crate::snapshot::cache::{Draft, Index, Name};
use crate::snapshot::errand::Errand;
use crate::snapshot::group::Group;
use crate::snapshot::image::{Common, Image, Traffic};
use crate::snapshot::pages::{Blob, PageWriter};
use crate::snapshot::save_group;
use crate::traps::wall_clock;
use crate::{Change, Error, machine};

/// About what it costs to save a run and to restore it once. See journal/snapshots.md.
const COST_OF_A_PROCESS: Duration = Duration::from_micros(1500);
const COST_OF_A_MIB: Duration = Duration::from_micros(3000);
/// So many guests stand for all, in guessing that.
const SAMPLE: usize = 256;

impl RunSnapshots<'_> {
    /// The sink is being given these `frames`.
    pub fn keep_records(&self, host: HostId, frames: &[u8]) {
        if let Some(draft) = self.draft.read().as_ref().filter(|_| self.wanted.keeps_records) {
            match draft.pages.store_bytes(frames) {
                Ok(blob) => self.records[host.index()].lock().push(blob),
                Err(cause) => self.progress.lock().fail(&cause),
            }
        }
    }

    /// Each worker calls this when it gets no more turns, with the real time of those since the last pause. Returns
    /// whether this was only a pause. Every worker gets the same answer.
    pub fn pause(
        &self,
        state: &RunState<'_>,
        worker: usize,
        busy: Duration,
    ) -> Result<bool, Abort> {
        self.progress.lock().busy += busy;
        self.meeting.attend(state, || {
            self.next_group.store(0, Relaxed);
            let is_pause = state.scheduler.will_only_pause() && !state.is_interrupted();
            self.is_pause.store(is_pause, Relaxed);
            self.is_saving.store(is_pause && self.is_worth_saving(state), Relaxed);
        })?;
        if !self.is_pause.load(Relaxed) {
            return Ok(false);
        }
        if self.is_saving.load(Relaxed) {
            self.share_groups(state, worker, |number, hosts, errand| {
                Ok(self.save(state, number, hosts, errand)?)
            })?;
            self.draft
                .read()
                .iter()
                .for_each(|draft| draft.pages.helpers.lend(state.cores.of(worker)));
        }
        self.meeting.attend(state, || self.end_pause(state))?;
        Ok(true)
    }

    fn is_worth_saving(&self, state: &RunState<'_>) -> bool {
        let mut progress = self.progress.lock();
        (progress.began, progress.thrift) = (wall_clock(), Some(Thrift::begin()));
        if state.scheduler.has_stopped_host() || progress.report.failure.is_some() {
            return false;
        }
        if progress.busy < progress.cost {
            return false;
        }
        let mut census = Census::sampled(std::process::id(), SAMPLE);
        census.measure(0);
        let bytes = census.guests_bytes() + state.parked.bytes(0);
        if !self.wanted.saves_at_any_cost {
            progress.cost = COST_OF_A_PROCESS * census.guest_count() as u32
                + COST_OF_A_MIB * (bytes >> 20) as u32;
        }
        let name = self.family.name(progress.next_pause());
        let is_new_twin = |other: &Name| {
            (other.at, other.past) == (name.at, name.past) && !progress.passed_over.contains(other)
        };
        if progress.busy < progress.cost
            || self.wanted.cache.list(name.family).iter().any(is_new_twin)
        {
            return false;
        }
        self.draft.read().iter().for_each(|draft| draft.pages.expect(bytes));
        true
    }

    fn save(
        &self,
        state: &RunState<'_>,
        number: usize,
        hosts: &[HostId],
        errand: Errand<'_>,
    ) -> Result<(), Error> {
        hosts.iter().try_for_each(|&host| state.store(host, &[]))?;
        let draft = self.draft.read();
        let writer = &draft.as_ref().expect("there is a draft unless something has failed").pages;
        let saved = save_group(errand, writer, &state.parked)?.and_then(|group| {
            let traffic =
                hosts.iter().map(|&host| Ok((host, self.save_traffic(state, host, writer)?)));
            Ok((group, traffic.collect::<io::Result<Vec<_>>>()?))
        });
        let mut progress = self.progress.lock();
        match saved {
            Ok((group, traffic)) => {
                progress.groups.push((number, group));
                progress.hosts.extend(traffic);
            }
            Err(cause) => {
                progress.fail(&cause);
                self.next_group.store(state.hosts.len(), Relaxed);
            }
        }
        Ok(())
    }

    fn save_traffic(
        &self,
        state: &RunState<'_>,
        host: HostId,
        writer: &PageWriter,
    ) -> io::Result<Traffic> {
        let (slot, mut transcript) = (&state.hosts[host.index()], Vec::new());
        if let Some(transcripts) = state.transcripts {
            transcripts.read_packets(host, &slot.access.lock().unwritten, |piece| {
                writer.store_bytes(piece).map(|blob| transcript.push(blob))
            })?;
        }
        let in_flight = writer.store_bytes(&slot.inbound.lock().frames())?;
        Ok(Traffic { records: self.records[host.index()].lock().clone(), in_flight, transcript })
    }

    fn end_pause(&self, state: &RunState<'_>) {
        let (mut draft, mut progress) = (self.draft.write(), self.progress.lock());
        let at = progress.times.pop_front().expect("the scheduler has paused for it");
        if let Some(full) =
            draft.take_if(|_| self.is_saving.load(Relaxed) && progress.report.failure.is_none())
        {
            match self.publish(state, full, at, &mut progress) {
                Ok(index) => {
                    progress.report.saved_at.push(at);
                    progress.report.saved_bytes = index.image.pages().count() as u64 * PAGE_BYTES;
                    progress.busy = Duration::ZERO;
                    *draft = progress.next_draft(&self.family, Some(&index));
                }
                Err(cause) => progress.fail(&cause),
            }
        }
        if progress.times.is_empty() || progress.report.failure.is_some() {
            (*draft, progress.maker) = (None, None);
        }
        (progress.groups, progress.hosts) = Default::default();
        progress.thrift = None;
        self.is_saving.store(false, Relaxed);
        let took = wall_clock() - progress.began;
        progress.report.saving += took;
        match progress.times.is_empty()
            && self.wanted.ends_after_saving
            && progress.report.saved_at.last() == Some(&at)
        {
            true => state.abort(Change::RestoreSaved),
            false => state.go_on_until(progress.next_pause()),
        }
    }

    /// Parking all the copies of shared pages would take longer than most snapshots save.
    fn require_room_to_restore(&self, groups: &[(usize, Group)]) -> io::Result<()> {
        let bytes: u64 = groups.iter().map(|(_, group)| group.unshared_bytes()).sum();
        if bytes <= self.memory_budget_bytes.unwrap_or(u64::MAX).min(machine::spare_memory_bytes())
        {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "restoring it would take {} MiB more memory, for the pages that forked processes share",
            bytes >> 20
        )))
    }

    fn publish(
        &self,
        state: &RunState<'_>,
        draft: Draft,
        at: Instant,
        progress: &mut Progress,
    ) -> io::Result<Index> {
        self.require_room_to_restore(&progress.groups)?;
        progress.groups.sort_by_key(|&(number, _)| number);
        progress.hosts.sort_by_key(|&(host, _)| host);
        let image = Image {
            common: Common::save(state.shared, state.inputs, &draft.pages)?,
            packs: state.placement.packs.clone(),
            groups: progress.groups.drain(..).map(|(_, group)| group).collect(),
            hosts: progress.hosts.drain(..).map(|(_, traffic)| traffic).collect(),
            note: Blob::default(),
        };
        self.wanted.cache.publish(draft, self.family.name(at), image)
    }
}
