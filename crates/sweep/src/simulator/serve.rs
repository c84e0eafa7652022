//! The child's side: a request for each run spec, and [`Message`]s in reply.
//!
//! What outlives a run is the parsed scenario and the listing, which are immutable, and a pool of
//! files by their hash. Each run gets new guests, new workers and new shared memory.

use std::io;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tidelock_engine::Error::NeedsProcesses;
use tidelock_engine::{reaped_cpu, unclaimed_processors};
use tidelock_inputs::{ContentFolder, Listing, Source};
use tidelock_runner::{
    Attempt, Onlooker, Options, Pace, Saving, WarmState, children, own_cpu, source_of,
};
use tidelock_scenario::{Branch, Scenario};
use tidelock_trace::{Detail, Durability};

use super::of_run;
use super::snapshots::snapshots_of;
use super::{Ending, Keep, Lack, Manner, RunSpec, Width};
use crate::{Definition, Error, InputRequest, Result};

/// A run spec. Its two large parts are left out if they are the same as in the last one.
#[derive(Serialize, Deserialize)]
pub(super) struct Request<O> {
    pub definition: Option<Arc<Definition>>,
    pub listing: Option<Arc<Listing>>,
    pub spec: O,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    /// A run on several workers needs them no more, nor its process ids.
    GuestsGone,
    BeginsAgain(String),
    /// The user is told once of each kind.
    Advice(Saving, String),
    /// With all the processor time that the child and its own children have used since its last run.
    Ended(Ending, Duration),
}

/// Tells the parent of restarts. If the parent has gone, the next message fails too.
struct Reporter;

impl Onlooker for Reporter {
    fn heeds_turns(&self) -> bool {
        false
    }

    fn begins_again(&self, reason: &str) {
        _ = children::reply(&Message::BeginsAgain(reason.into()));
    }
}

#[derive(Default)]
struct Server {
    allows_checkers: bool,
    definition: Arc<Definition>,
    listing: Arc<Listing>,
    setting: Option<Setting>,
    /// Made from the listing and the setting.
    source: Option<Source>,
    warm_state: WarmState,
    /// Whether the last run had one. A screen of the next would then likely have to begin again.
    has_counted_host: bool,
}

/// What follows from the definition, and from where the run spec says that its files are.
struct Setting {
    places: (ContentFolder, Option<PathBuf>),
    branches: Vec<Branch>,
    skips_checkers: bool,
    contents: ContentFolder,
    scenario: Scenario,
    /// This machine's files. For a container image, making it means unpacking that.
    origin: Option<Source>,
}

pub fn serve_parent(allows_checkers: bool) -> io::Result<()> {
    let mut server = Server { allows_checkers, ..Server::default() };
    let mut reported_cpu = Duration::ZERO;
    for request in children::requests(Signal::KILL)? {
        let spec = server.accept(request?);
        let (ending, cpu) = (ending_of(server.run(&spec)), own_cpu() + reaped_cpu());
        children::reply(&Message::Ended(ending, cpu - std::mem::replace(&mut reported_cpu, cpu)))?;
    }
    Ok(())
}

impl Server {
    fn accept(&mut self, Request { definition, listing, spec }: Request<RunSpec>) -> RunSpec {
        let places = (spec.contents.clone(), spec.origin.clone());
        self.setting.take_if(|setting| definition.is_some() || setting.places != places);
        self.source.take_if(|_| listing.is_some() || self.setting.is_none());
        self.definition = definition.unwrap_or_else(|| self.definition.clone());
        self.listing = listing.unwrap_or_else(|| self.listing.clone());
        RunSpec { definition: self.definition.clone(), listing: self.listing.clone(), ..spec }
    }

    fn run(&mut self, spec: &RunSpec) -> Result<()> {
        self.setting.take_if(|setting| {
            setting.branches != spec.run.branches || setting.skips_checkers != spec.skips_checkers
        });
        let setting = match &self.setting {
            Some(setting) => setting,
            None => self.setting.insert(Setting::new(spec, self.allows_checkers)?),
        };
        let recorded = || Source::recorded(Listing::clone(&spec.listing), setting.contents.clone());
        let origin = setting.origin.iter().filter(|_| spec.sees_origin).cloned();
        let source = origin.fold(self.source.get_or_insert_with(recorded).clone(), Source::or);
        let attempt = Attempt::new(&setting.scenario, spec.run.seed, source).map_err(of_run)?;
        let Manner { pack_mode, keep, is_cold, is_second_try, is_hunted, gives_advice } =
            spec.manner;
        let options = Options {
            workers: Some(workers_for(spec.width, attempt.resolved().world().host_count())),
            keeps_payloads: spec.definition.keeps_payloads,
            makes_bets: !is_second_try,
            pack_mode,
            max_unpacked_hosts: pack_mode.is_packed().then_some(spec.max_unpacked_hosts),
            detail: match keep {
                Keep::Trace => Detail::Full,
                Keep::Digest => Detail::DigestOnly,
                Keep::Verdict => Detail::VerdictOnly,
            },
            // Running in place may be what has left a first try with no result.
            is_screen: keep != Keep::Trace && !is_cold && !self.has_counted_host,
            moments_since: is_hunted.then(|| spec.run.own_since(&spec.definition)),
            lists_checkers_inputs: self.allows_checkers && spec.skips_checkers,
            until: spec.until,
            durability: Durability::Scratch,
            ..Options::default()
        };
        let attempt = attempt.with_onlooker(&Reporter);
        let make_way = || _ = children::reply(&Message::GuestsGone);
        let attempt =
            if spec.width.most() > 1 { attempt.on_guests_gone(&make_way) } else { attempt };
        let mut pace = gives_advice.then(|| Pace::of(&attempt));
        let snapshots = snapshots_of(&spec.run, &spec.definition).filter(|_| !is_cold);
        let attempt = snapshots.into_iter().fold(attempt, Attempt::with_snapshots);
        let mut go_on = |at| {
            pace.iter_mut().for_each(|pace| pace.note(at));
            ControlFlow::Continue(())
        };
        let run = attempt
            .run_warm(&mut self.warm_state, &spec.out, options, &mut go_on)
            .map_err(of_run)?;
        self.has_counted_host = !run.manifest.settings.counted.is_empty();
        for (saving, text) in
            pace.iter().flat_map(|pace| pace.advice(&setting.scenario, &run, &spec.out))
        {
            _ = children::reply(&Message::Advice(saving, text));
        }
        Ok(())
    }
}

impl Setting {
    fn new(spec: &RunSpec, allows_checkers: bool) -> Result<Self> {
        let contents = spec.contents.clone();
        let path = spec.origin.as_ref().unwrap_or(&spec.definition.path).clone();
        let mut definition = Definition { path, ..Definition::clone(&spec.definition) };
        definition.course.branches.extend(&spec.run.branches);
        let mut scenario = definition.scenario(&contents)?;
        let origin = spec.origin.is_some().then(|| source_of(&scenario)).transpose()?;
        if allows_checkers && !spec.skips_checkers {
            scenario.allow_checkers();
        }
        let places = (spec.contents.clone(), spec.origin.clone());
        let (branches, skips_checkers) = (spec.run.branches.clone(), spec.skips_checkers);
        Ok(Self { places, branches, skips_checkers, contents, scenario, origin })
    }
}

fn workers_for(width: Width, hosts: usize) -> usize {
    match width {
        Width::Exactly(workers) | Width::UpTo(workers @ ..=1) => workers,
        // A worker that shares its processor holds up all the others.
        Width::UpTo(workers) => {
            workers.min(hosts).min(unclaimed_processors().unwrap_or(workers)).max(1)
        }
    }
}

fn ending_of(result: Result<()>) -> Ending {
    match result {
        Ok(()) => Ending::Ran,
        Err(Error::Input(tidelock_inputs::Error::Unrecorded { question, path })) => {
            Ending::Unrecorded(InputRequest { question, path })
        }
        Err(Error::Simulator(error))
            if let Some(&tidelock_runner::Error::Engine(NeedsProcesses(count))) =
                error.downcast_ref() =>
        {
            Ending::NeedsProcesses(count)
        }
        Err(error) => {
            let first: &dyn std::error::Error = &error;
            let causes = std::iter::successors(Some(first), |error| error.source());
            let reason = causes.map(ToString::to_string).collect::<Vec<_>>().join(": ");
            match Lack::of(&error) {
                Some(lack) => Ending::Unfit(lack, reason),
                None => Ending::Failed(reason),
            }
        }
    }
}
