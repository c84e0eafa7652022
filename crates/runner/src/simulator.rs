//! Has the engine run a world into a draft of a trace. The engine may find that hosts are better packed, or that
//! one can't stay packed or should have been metered or watched. None of that changes the digest, so the world simply begins again.

use std::ops::ControlFlow;
use std::path::Path;

use tidelock_engine::Error::{
    BadSnapshot, BetterPacked, BetterWithoutSnapshots, CannotPack, NeedsFirstStores, NeedsMetering,
    Saved, StartedEarly,
};
use tidelock_engine::{Echo, Observers, Summary};
use tidelock_inputs::Inputs;
use tidelock_protocol::world::World;
use tidelock_protocol::{Instant, Span};
use tidelock_trace::{Detail, Draft, Writer};

use crate::packing::Packer;
use crate::profile::Profiler;
use crate::snapshots::Planner;
use crate::{Profile, Result, WarmState, controls};

pub struct Simulator<'a> {
    pub out: &'a Path,
    pub inputs: &'a Inputs,
    pub options: tidelock_engine::Options,
    pub packer: Option<Packer>,
    pub planner: Option<Planner>,
    /// Is called once the run will start no more guests, if that is known before its verdict.
    pub on_guests_gone: Option<&'a dyn Fn()>,
    pub part: crate::excerpt::Part<'a>,
    pub warm_state: &'a mut WarmState,
    pub watch: &'a dyn Fn(Instant) -> ControlFlow<()>,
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
        self.warm_state
            .hints
            .age(World::new(table).expect("the builder wrote it"), &simulated.draft.hosts);
        Ok(simulated)
    }

    /// Runs only for the sake of its snapshots.
    pub fn run_start(&mut self, table: &[u8]) -> Result<()> {
        let Some(last) = self.planner.as_mut().and_then(Planner::end_after_saving) else {
            return Ok(());
        };
        let options =
            tidelock_engine::Options { until: last + Span::from_nanos(1), ..self.options };
        match self.simulate(table, Detail::VerdictOnly, Observers::default(), options) {
            Ok(_) | Err(crate::Error::Engine(Saved(_))) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Keeps only the events, and shows the user nothing.
    pub fn control(
        &mut self,
        controls::Control { table, until, save_at }: controls::Control<'_>,
    ) -> Result<Draft> {
        self.planner = Planner::for_control(self.planner.take(), save_at, &self.scratch_folder());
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
        mut options: tidelock_engine::Options,
    ) -> Result<Simulated> {
        // What an observer has been shown can't be taken back.
        options.starts_early &=
            !options.follows_output && observers.tap.is_none() && observers.excerpt.is_none();
        let world = World::new(table).expect("the builder wrote it");
        loop {
            let writer = Writer::with_detail(self.out, table, detail)?;
            let profiler = options.is_profiled.then(Profiler::start);
            let (asked_before, hinted) =
                (self.inputs.listing(), self.warm_state.hints.mark(world, options.is_disturbed));
            let result = tidelock_engine::run(
                hinted.as_deref().unwrap_or(table),
                self.inputs,
                tidelock_engine::Storage {
                    sink: &|host, records| Ok(writer.append(host, records)?),
                    scratch_folder: &self.scratch_folder(),
                    snapshots: self.planner.as_ref().map(Planner::for_engine),
                },
                Observers { on_end: Some(&|| Ok(writer.settle()?)), ..observers },
                options,
                self.packer.as_ref().and_then(Packer::packing),
                &mut |at| (self.watch)(at),
            );
            self.warm_state.keep_pool_of(self.inputs);
            match (&result, &mut self.packer) {
                (Err(CannotPack(failure)), Some(packer)) => packer.learn(failure),
                (Err(BetterPacked(limits)), Some(packer)) => packer.learn_that_it_pays(limits),
                (Err(BetterWithoutSnapshots(_)), _) => self.planner = None,
                (Err(StartedEarly), _) => options.starts_early = false,
                (Err(NeedsMetering { host, from }), _) => {
                    self.warm_state.hints.learn(world, host, *from);
                    self.planner
                        .iter_mut()
                        .for_each(|planner| planner.restore_no_later_than(*from));
                }
                (Err(NeedsFirstStores { host }), _) => self.warm_state.hints.watch(world, host),
                (Err(BadSnapshot { at, .. }), _) => {
                    self.planner.iter_mut().for_each(|planner| {
                        planner.restore_no_later_than(*at - Span::from_nanos(1))
                    });
                }
                (Err(Saved(_)), _)
                    if self.planner.as_mut().is_some_and(Planner::goes_on_after_saving) =>
                {
                    self.inputs.go_back_to(asked_before);
                    continue;
                }
                (_, packer) => {
                    // A long run is profiled for a while, and then interrupted.
                    self.inputs.write_symbols()?;
                    let summary = result?;
                    if let (Some(packer), Some(limits)) = (packer, &summary.better_packed) {
                        packer.learn_that_it_pays(limits);
                    }
                    if let Some(tell) = self.on_guests_gone.take()
                        && !writer.any_host(controls::may_be_needed_for)
                    {
                        tell();
                    }
                    let profile =
                        profiler.map(|profiler| profiler.finish(&summary, options.workers));
                    return Ok(Simulated { draft: writer.finish()?, summary, profile });
                }
            }
            self.restarts.extend(result.err().map(|reason| reason.to_string()));
            self.inputs.go_back_to(asked_before);
        }
    }
}
