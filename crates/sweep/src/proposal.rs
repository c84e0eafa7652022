//! A scenario on this machine becomes a sweep in a store.

use tidelock_inputs::Hash;
use tidelock_ledger::Fact;
use tidelock_protocol::Instant;
use tidelock_protocol::lower::Question;
use tidelock_runner::{Attempt, source_of, version};
use tidelock_scenario::{Course, Fork, Scenario};

use crate::identity::{USE_ANOTHER, naming};
use crate::origin::Origin;
use crate::outset::Outset;
use crate::simulator::of_run;
use crate::submitter::first_run::end_of_trial;
use crate::{Choice, Definition, Error, Result, Store, Sweep, contents};

/// A scenario on this machine, about to be swept.
pub struct Proposal {
    pub(crate) definition: Definition,
    pub(crate) origin: Origin,
    pub(crate) end_of_trial: Option<Instant>,
}

impl Proposal {
    pub fn definition(&self) -> &Definition {
        &self.definition
    }

    pub fn fork(&self) -> Option<Fork> {
        self.definition.course.fork
    }

    /// Finds whatever would keep a seed from starting.
    pub fn new(scenario: Scenario, choice: Choice, keeps_payloads: bool) -> Result<Self> {
        let source = source_of(&scenario)?;
        let attempt =
            Attempt::new(&scenario, choice.sample.seed, source.clone()).map_err(of_run)?;
        let world = attempt.resolved().world();
        let processes = world.hosts().map(|it| world.plan(it).processes.len().max(1) as u64).sum();
        let end_of_trial = end_of_trial(world);
        let mut inputs = attempt.looked_at().clone();
        for program in &attempt.resolved().programs {
            let (program, _) = inputs.follow(&source, program.as_ref())?;
            inputs.record(&source, Question::Content, &program)?;
        }
        for folder in scenario.included_folders() {
            inputs.record_tree(&source, folder.as_ref())?;
        }

        let mut files = Vec::new();
        let mut keep = |bytes: Vec<u8>| {
            let hash = Hash::of(&bytes);
            files.push(bytes);
            hash
        };
        let side_files = scenario.side_files().iter();
        let definition = Definition {
            version: version().into(),
            path: scenario.absolute_path(),
            name: String::new(),
            generation: 0,
            text: scenario.text().into(),
            course: Course { fork: scenario.fork(), ..scenario.course().clone() },
            side_files: side_files.map(|(name, it)| (name.clone(), keep(it.clone()))).collect(),
            keeps_payloads,
            processes,
            inputs,
        };
        let (path, named) = (definition.path.clone(), definition.inputs.clone());
        let outset = Outset::record(&scenario.places().mounts, &source);
        Ok(Self {
            definition,
            origin: Origin::new(path, source, named, files, choice, outset),
            end_of_trial,
        })
    }

    /// Starts the sweep that is proposed, or joins it if it has been started. Whether the files that
    /// guests read are the same is for each [`crate::Runner`] to find.
    pub async fn sweep_in(&self, store: &Store) -> Result<Sweep> {
        let definition = self.definition.as_held_in(store);
        let sweep = match Sweep::find_with(store, Some(&self.definition)).await? {
            Some(sweep) => sweep,
            None => start(store, self).await?,
        };
        sweep.definition.require_version(version())?;
        match sweep.definition.difference(&definition) {
            Some(other) => {
                Err(Error::refused(format!("{store} holds a sweep of {other}"), USE_ANOTHER))
            }
            None => Ok(sweep),
        }
    }
}

/// Returns the sweep that has got the name, which may be another's.
async fn start(store: &Store, proposal: &Proposal) -> Result<Sweep> {
    let Proposal { definition, origin, .. } = proposal;
    let put_files = async || {
        for file in origin.side_files.iter() {
            contents::put(store, file).await?;
        }
        contents::put_all(store, &definition.inputs, &origin.source).await
    };
    put_files().await?;
    let document = definition.new_document(store).await?;
    let fact = Fact::of_sweep(document.hash, naming(store, definition, fastrand::u64(..)));
    store.ledger.put_input(document).await?;
    store.ledger.commit(vec![fact]).await?;
    let files = definition.inputs.contents().into_keys().chain(definition.files());
    if !store.ledger.holds_inputs(files.collect()).await? {
        put_files().await?;
    }
    Sweep::find(store).await?.ok_or_else(|| Error::Replaced(store.to_string()))
}
