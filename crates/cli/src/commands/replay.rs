use std::collections::BTreeMap;
use std::path::PathBuf;

use tidelock_inputs::Error::Unrecorded;
use tidelock_inputs::Listing;
use tidelock_protocol::Instant;
use tidelock_protocol::call::signature;
use tidelock_runner::{Attempt, Error, Finished, Options, Original, Recipe, false_claim};
use tidelock_trace::{Detail, Digest, Durability, Manifest, Run, layout};
use tidelock_untrusted::Escaped;

use crate::attempt::{self, RunOptions};
use crate::checkers::Checkers;
use crate::error::{Exit, Result};
use crate::json::{self, RunResult};
use crate::original::{open, require_recorded, scratch_folder, single_out};
use crate::output::{advise, conclude, note, require_vacant};
use crate::own_files::OwnFiles;
use crate::provenance;
use crate::run_progress::RunProgress;

/// Run a stored run again, and compare the two
#[derive(clap::Args)]
#[command(after_help = "\
Exits with 0 if the two are identical, even if both failed; with 1 if they differ; and with 2 if
a file that the run read has changed. Another build than the one that made the run tries too.

Examples:
  tidelock replay run41 --workers 1
  tidelock replay run41 --host relay7")]
pub struct Replay {
    /// A run's folder, or a bundle
    run: PathBuf,
    /// Keep the new run in this folder
    #[arg(long, short, value_name = "RUN2")]
    out: Option<PathBuf>,
    // About 1,600 times cheaper for a median relay of the full Driftnet, after a capture that costs
    // about a whole run. Off because it checks only that host. Turn it on to study one host again
    // and again. See journal/debugging.md.
    /// Run only this host. The first time, the packets that reach it are captured and cached
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// Print the result as one JSON object, even if that is an error
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    checkers: Checkers,
    #[command(flatten)]
    own_files: OwnFiles,
    #[command(flatten)]
    pub run_options: RunOptions,
}

/// What a replay has found.
struct Compared {
    original_digest: Digest,
    /// `Ok` has the text that follows "identical", and `Err` the one that follows "different".
    likeness: std::result::Result<String, String>,
    made: Made,
}

enum Made {
    Run(Box<Finished>),
    Host(Digest),
    /// It was ended when a guest looked at a path that the original doesn't list.
    Nothing,
}

#[derive(serde::Serialize)]
struct Answer<'a> {
    identical: bool,
    difference: Option<&'a String>,
    original_digest: Digest,
    #[serde(flatten)]
    run: Option<RunResult<'a>>,
    #[serde(flatten)]
    host: Option<HostResult<'a>>,
    /// The original's failures that only a checker, which was skipped, could show again.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unchecked_failures: Vec<String>,
    /// The folder that has the new run, if that is kept.
    out: Option<String>,
}

#[derive(serde::Serialize)]
struct HostResult<'a> {
    host: Option<&'a str>,
    digest: Digest,
}

impl Replay {
    pub fn execute(self) -> Result<Exit> {
        let mut original = open(&self.run)?;
        self.out.as_deref().map(require_vacant).transpose()?;
        match original.trace() {
            Some(run) => run.require_undamaged()?,
            None if self.run.is_file() => {}
            None => original.manifest().require_files(&self.run)?,
        }
        self.checkers.apply_to(&mut original.recipe.scenario);
        let Some(out) = &self.out else {
            return self.conclude(&original, &self.compare(&original)?);
        };
        let Recipe { scenario, inputs, .. } = &original.recipe;
        let admitted = match self.run.is_file() || self.checkers.allow_checkers {
            true => Ok(()),
            false => self.own_files.admit(original.manifest(), scenario.places(), inputs),
        };
        let adds_detail = original.trace().is_none() || self.run_options.payloads;
        let admitted = if adds_detail { Ok(admitted?) } else { admitted };

        let compared = self.compare(&original);
        match (Manifest::read(out), admitted) {
            // The replay of one host lists all that the original does, whether or not that was there.
            (Ok(kept), Ok(())) if self.host.is_none() => {
                provenance::note_files_allowed(&kept);
                provenance::inherit_store(&kept, original.manifest());
            }
            (Ok(kept), Err(refusal)) if !holds_nothing_new(&kept, original.manifest()) => {
                std::fs::remove_dir_all(out)?;
                advise(format_args!("note: {} is not kept", out.display()));
                refusal.report();
            }
            _ => {}
        }
        self.conclude(&original, &compared?)
    }

    fn conclude(&self, original: &Original, compared: &Compared) -> Result<Exit> {
        let Compared { original_digest, likeness, made } = compared;
        let exit = if likeness.is_ok() { Exit::Passed } else { Exit::Failed };
        let (run, host) = match made {
            Made::Run(finished) => (Some(&**finished), None),
            &Made::Host(digest) => (None, Some(HostResult { host: self.host.as_deref(), digest })),
            Made::Nothing => (None, None),
        };
        let identical = run.filter(|_| likeness.is_ok());
        let unchecked_failures = identical
            .map(|run| unconfirmed(original.manifest(), &run.manifest))
            .unwrap_or_default();
        if self.json {
            let answer = Answer {
                identical: likeness.is_ok(),
                difference: likeness.as_ref().err(),
                original_digest: *original_digest,
                run: run.map(|run| RunResult::of(run, &original.recipe.scenario.course().branches)),
                host,
                unchecked_failures,
                out: self.out.as_deref().filter(|out| out.exists()).map(json::text_of),
            };
            return json::conclude(exit, answer);
        }
        let mut text = match likeness {
            Ok(text) => format!("identical: {text}"),
            Err(text) => format!("different: {text}"),
        };
        for failure in unchecked_failures.iter().map(Escaped::field) {
            text += &format!("\nthe run failed {failure}, which only --allow-checkers shows again");
        }
        conclude(exit, text)
    }

    fn compare(&self, original: &Original) -> Result<Compared> {
        if let Some(name) = &self.host {
            return self.replay_alone(original, name);
        }
        require_recorded(original.manifest(), None)?;
        if let Some(withheld) = self.checkers.withheld(original.recipe.scenario.text()) {
            advise(format_args!("note: {withheld}\nThey are skipped without --allow-checkers."));
        }
        self.replay(original)
    }

    fn replay_alone(&self, original: &Original, name: &str) -> Result<Compared> {
        let alone = single_out(original, name, Instant::NEVER, &self.run_options)?;
        let second = attempt::watched(alone.end(), |watch| match &self.out {
            Some(out) => alone.run_into(out, watch),
            None => alone.run(&mut |_| Ok(()), watch),
        })?;
        let (name, first) = (alone.name(), alone.digest());
        let likeness = if first == second {
            Ok(format!("{name} has digest {first}"))
        } else {
            Err(format!("{name} had digest {first}, and now {second}"))
        };
        Ok(Compared { original_digest: first, likeness, made: Made::Host(second) })
    }

    fn replay(&self, original: &Original) -> Result<Compared> {
        let first = original.manifest().digest;
        let Original { recipe, source, .. } = original;
        let scratch;
        let (out, durability) = match &self.out {
            Some(out) => (out.clone(), Durability::Synced),
            None => {
                scratch = scratch_folder(&self.run)?;
                (scratch.path().join("replay"), Durability::Scratch)
            }
        };
        let attempt =
            Attempt::new(&recipe.scenario, recipe.seed, source.clone())?.replaying(original);
        // What was too large to store the first time is stored now only if the user asks.
        let is_digest_only = original.manifest().digest_only && self.out.is_none();
        let detail = if is_digest_only { Detail::DigestOnly } else { Detail::Full };
        let stores_whole_files = original.manifest().settings.whole_files;
        let options = Options {
            detail,
            stores_whole_files,
            is_replay: true,
            pack_mode: self.run_options.pack_mode(false),
            ..self.run_options.options(durability)
        };
        let progress = RunProgress::towards(attempt.resolved().world().stop_time());
        let ended = attempt::watched_with(&progress, |watch| {
            Ok(attempt.with_onlooker(&progress).run(&out, options, watch))
        });
        let finished = match ended? {
            Err(Error::Input(Unrecorded { path, .. }))
                if recipe.scenario.are_checkers_allowed()
                    && !original.manifest().verdict.skipped.is_empty() =>
            {
                let problem = format!(
                    "the run was made without its checkers, and doesn't list {path}, which is needed now"
                );
                return Err(crate::error::Error::new(Exit::BadInput, problem).help(
                    "replay it without --allow-checkers, or replay the run that it was made from",
                ));
            }
            Err(Error::Input(Unrecorded { path, .. })) => {
                let likeness = Err(format!("a guest looked at {path}, which the run doesn't list"));
                return Ok(Compared { original_digest: first, likeness, made: Made::Nothing });
            }
            finished => finished?,
        };
        attempt::summarise(&finished);

        let second = finished.manifest.digest;
        if first == second {
            let likeness = match false_claim(original, &finished.manifest) {
                Some(claim) => Err(format!("the same digest, but {claim}")),
                None => Ok(format!("digest {first}")),
            };
            return Ok(Compared {
                original_digest: first,
                likeness,
                made: Made::Run(finished.into()),
            });
        }
        note_unlisted(&Recipe::inputs_of(&finished.manifest)?.beyond(&recipe.inputs));
        if let Some(original) = original.trace() {
            match tidelock_trace::diff(original, &Run::open(&out)?, signature) {
                Ok(difference) => difference.into_iter().for_each(note),
                Err(error) => advise(format_args!("note: can't say where they differ: {error}")),
            }
        }
        let likeness = Err(format!("digest {first}, and now {second}"));
        Ok(Compared { original_digest: first, likeness, made: Made::Run(finished.into()) })
    }
}

/// Returns the failures of `original` that `replayed` lacks, since it skipped the checker.
fn unconfirmed(original: &Manifest, replayed: &Manifest) -> Vec<String> {
    let (mut failures, seen) = (original.verdict.signatures(), replayed.verdict.signatures());
    failures.retain(|failure| !seen.contains(failure));
    failures
}

/// What only the replay has looked at, because another build made the run.
fn note_unlisted(unlisted: &Listing) {
    const MAX_LISTED: usize = 10;
    let answers = unlisted.iter().map(|(_, path, fact)| (path, fact));
    let answers = BTreeMap::from_iter(answers);
    if !answers.is_empty() {
        let line = |(path, fact)| format!("\n  {}", Escaped::field(format_args!("{path}: {fact}")));
        let lines = String::from_iter(answers.iter().take(MAX_LISTED).map(line));
        advise(format_args!(
            "note: paths that only this build looked at ({}):{lines}",
            answers.len()
        ));
    }
}

/// Whether whoever has the `original` has the same trace and outputs already.
fn holds_nothing_new(kept: &Manifest, original: &Manifest) -> bool {
    let is_replayed = |name: &str| kept.only_host().is_none_or(|only| only == name);
    let mut hosts = kept.hosts.iter().enumerate().filter(|(_, host)| is_replayed(&host.name));
    let mut outputs = kept.files.iter().filter(|(path, _)| {
        let mut names = path.split('/');
        names.next() == Some(layout::HOSTS) && names.next().is_some_and(is_replayed)
    });
    hosts.all(|(index, host)| original.hosts.get(index) == Some(host))
        && outputs.all(|(path, stored)| original.files.get(path) == Some(stored))
}
