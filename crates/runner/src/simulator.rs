//! Has the engine run a world into a draft of a trace, and begins again whenever the engine asks for another [`Plan`].

use std::ops::ControlFlow;
use std::path::Path;

use tidelock_engine::{Attempted, Change, Echo, Observers, Sample, Summary};
use tidelock_inputs::Inputs;
use tidelock_protocol::world::World;
use tidelock_protocol::{Instant, Span};
use tidelock_trace::{Detail, Draft, Writer};

use crate::packing::Packer;
use crate::plan::Plan;
use crate::profile::Profiler;
use crate::snapshots::Planner;
use crate::warm_state::KeptPool;
use crate::{Profile, Result, controls};

/// Is told what a run is busy with, to show its progress.
pub trait Onlooker: Sync {
    /// A worker has been found waiting for this host. Each is asked some twenty times a second.
    fn has_turn(&self, _host: &str, _last_line: Option<&[u8]>) {}

    /// If not, workers are spared the asking.
    fn heeds_turns(&self) -> bool {
        true
    }

    fn begins_again(&self, reason: &str);
}

pub struct Simulator<'a> {
    pub out: &'a Path,
    pub inputs: &'a Inputs,
    pub options: tidelock_engine::Options,
    pub plan: Plan<'a>,
    /// Is called once the run will start no more guests, if that is known before its verdict.
    pub on_guests_gone: Option<&'a dyn Fn()>,
    pub part: crate::excerpt::Part<'a>,
    pub pool: &'a mut KeptPool,
    pub watch: &'a dyn Fn(Instant) -> ControlFlow<()>,
    pub onlooker: Option<&'a dyn Onlooker>,
    /// Why a world had to begin again, each time.
    pub restarts: Vec<String>,
}

pub struct Simulated {
    pub draft: Draft,
    pub summary: Summary,
    pub profile: Option<Profile>,
}

impl Simulator<'_> {
    pub fn run(
        &mut self,
        table: &[u8],
        detail: Detail,
        echo: Option<&Echo<'_>>,
    ) -> Result<Simulated> {
        let record = self.part.records.map(|recording| {
            |host, packets: &[u8]| {
                recording.add(host, packets);
                Ok(())
            }
        });
        let (tap, excerpt) = (record.as_ref().map(|record| record as _), self.part.plays);
        let observers = Observers { echo, tap, excerpt, ..Observers::default() };
        let simulated = self.simulate(table, detail, observers, self.options)?;
        let (world, hosts) =
            (World::new(table).expect("the builder wrote it"), &simulated.draft.hosts);
        for &(host, from) in &simulated.summary.measured {
            if hosts[host.index()].counted.is_some() {
                self.plan.hints.learn(world, world.name(host), from);
            }
        }
        self.plan.learn_from_end(world, hosts);
        Ok(simulated)
    }

    /// Runs only for the sake of its snapshots.
    pub fn run_start(&mut self, table: &[u8]) -> Result<()> {
        let Some(last) = self.plan.snapshots.as_mut().and_then(Planner::end_after_saving) else {
            return Ok(());
        };
        let options =
            tidelock_engine::Options { until: last + Span::from_nanos(1), ..self.options };
        self.until_done(table, |this| {
            Ok(match this.attempt(table, Detail::VerdictOnly, Observers::default(), options)? {
                Attempted::Done(_) | Attempted::Again(Change::RestoreSaved) => Attempted::Done(()),
                Attempted::Again(change) => Attempted::Again(change),
            })
        })
    }

    /// Keeps only the events, and shows the user nothing.
    pub fn control(
        &mut self,
        controls::Control { table, until, save_at }: controls::Control<'_>,
    ) -> Result<Draft> {
        self.plan.snapshots =
            Planner::for_control(self.plan.snapshots.take(), save_at, &self.scratch_folder());
        let options = tidelock_engine::Options {
            follows_output: false,
            is_profiled: false,
            until,
            keeps_interrupted: false,
            ..self.options
        };
        let simulated = self.simulate(table, Detail::DigestOnly, Observers::default(), options);
        Ok(simulated.map_err(controls::blame_control)?.draft)
    }

    fn scratch_folder(&self) -> std::path::PathBuf {
        Path::new(".").join(self.out.parent().unwrap_or(self.out))
    }

    fn simulate(
        &mut self,
        table: &[u8],
        detail: Detail,
        observers: Observers<'_>,
        options: tidelock_engine::Options,
    ) -> Result<Simulated> {
        self.until_done(table, |this| this.attempt(table, detail, observers, options))
    }

    /// The loop in which a world begins again. Each round changes the plan, and tells the onlooker why.
    fn until_done<T>(
        &mut self,
        table: &[u8],
        attempt: impl Fn(&mut Self) -> Result<Attempted<T>>,
    ) -> Result<T> {
        let world = World::new(table).expect("the builder wrote it");
        loop {
            let asked_before = self.inputs.listing();
            let outcome = attempt(self);
            let change = match self.plan.doubt(outcome, world, self.options)? {
                Attempted::Done(done) => return Ok(done),
                Attempted::Again(change) => change,
            };
            self.inputs.go_back_to(asked_before);
            if !matches!(change, Change::RestoreSaved) {
                let reason = change.to_string();
                self.onlooker.inspect(|onlooker| onlooker.begins_again(&reason));
                self.restarts.push(reason);
            }
            self.plan.apply(change, world)?;
        }
    }

    fn attempt(
        &mut self,
        table: &[u8],
        detail: Detail,
        observers: Observers<'_>,
        options: tidelock_engine::Options,
    ) -> Result<Attempted<Simulated>> {
        let mut options = self.plan.restrict(options);
        // What an observer has been shown can't be taken back.
        options.makes_bets &=
            !options.follows_output && observers.tap.is_none() && observers.excerpt.is_none();
        let world = World::new(table).expect("the builder wrote it");
        let writer = Writer::with_detail(self.out, table, detail)?;
        let profiler = options.is_profiled.then(Profiler::start);
        let hinted = self.plan.mark(world, options);
        let on_sample = self.onlooker.filter(|onlooker| onlooker.heeds_turns()).map(|onlooker| {
            move |Sample { host, last_line }| {
                // A wild write may have changed the number.
                if host.index() < world.host_count() {
                    onlooker.has_turn(world.name(host), last_line.as_deref());
                }
            }
        });
        let outcome = tidelock_engine::run(
            hinted.as_deref().unwrap_or(table),
            self.inputs,
            tidelock_engine::Storage {
                sink: &|host, records| Ok(writer.append(host, records)?),
                scratch_folder: &self.scratch_folder(),
                snapshots: self.plan.snapshots.as_ref().map(Planner::for_engine),
            },
            Observers {
                on_end: Some(&|| Ok(writer.settle()?)),
                on_sample: on_sample.as_ref().map(|on_sample| on_sample as _),
                ..observers
            },
            options,
            self.plan.packer.as_ref().and_then(Packer::packing),
            &mut |at| (self.watch)(at),
        );
        self.pool.keep_that_of(self.inputs);
        if let Ok(Attempted::Again(change)) = outcome {
            return Ok(Attempted::Again(change));
        }
        // A long run is profiled for a while, and then interrupted.
        self.inputs.write_symbols()?;
        let summary = outcome?.require_done()?;
        if let (Some(packer), Some(limits)) = (&mut self.plan.packer, &summary.better_packed) {
            packer.learn_that_it_pays(limits);
        }
        if let Some(tell) = self.on_guests_gone.take()
            && !writer.any_host(controls::may_be_needed_for)
        {
            tell();
        }
        let profile = profiler.map(|profiler| profiler.finish(&summary, options.workers));
        let draft = writer.finish()?;
        let expected = self.plan.packer.as_mut().and_then(Packer::take_expected_digest);
        if summary.packed_hosts > 0 && expected.is_some_and(|digest| digest != draft.digest()) {
            return Ok(Attempted::Again(Change::ConfirmPacks));
        }
        Ok(Attempted::Done(Simulated { draft, summary, profile }))
    }
}
