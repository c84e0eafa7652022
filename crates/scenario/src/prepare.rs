//! `prepare`: commands that make keys and the like before time zero.
//!
//! They become a scenario of their own, in which one host runs them in turn. Whoever runs that gives its
//! files back to [`Scenario::resolve_with`]. So the files depend only on the commands, their inputs and the seed.
//!
//! That host has the `image`, `user`, `groups`, `accounts`, `execution`, `absent` and `allow` of `host_option_defaults`.
//! The files are cached, and a replay, a bundle or a fleet's worker makes the same ones again.

use std::collections::BTreeMap;
use std::sync::Arc;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidelock_protocol::lower::{PREPARED_FOLDER, PREPARED_IMAGE};
use tidelock_protocol::world::{FileSource, PlannedFile};

use crate::document::{self, Document, Located, Words};
use crate::error::{Mistake, Result};
use crate::hosts::{HostInstance, Hosts};
use crate::placeholders::{Filler, escape};
use crate::{Error, Found, Resolved, Scenario, files, resolve, to_yaml};

const HOST: &str = "prepare";
/// The commands have this long, and their clock is behind the run's by as much.
const TIME: chrono::TimeDelta = chrono::TimeDelta::hours(1);
/// The settings of `host_option_defaults` that say where and how a program runs.
const INHERITED: [&str; 8] =
    ["absent", "accounts", "allow", "bind_named", "execution", "groups", "image", "user"];

/// The contents of the regular files, by their paths below /prepared.
pub type PreparedFiles = Arc<BTreeMap<String, Vec<u8>>>;

/// A command that runs in /prepared before time zero. All hosts then find its files there.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// Runs the command once for each of these hosts, with that host's placeholders.
    pub for_each: Option<Located<Words>>,
    /// It must exit with 0.
    #[serde(default, deserialize_with = "document::command")]
    pub run: Option<Located<Words>>,
}

pub fn validate(document: &Document, hosts: &Hosts) -> Result<()> {
    for step in &document.prepare {
        if step.run.as_ref().is_none_or(|words| words.0.is_empty()) {
            return Err(step.mistake("this step has no command", "add `run: …`"));
        }
        step.for_each.as_ref().map(|names| hosts.select(Some(names))).transpose()?;
    }
    Ok(())
}

/// Returns the entry of a host's plan that shows it the files, if the scenario makes any.
pub fn planned_file(document: &Document) -> Option<PlannedFile> {
    let source = FileSource::Bind(format!("{PREPARED_IMAGE}{PREPARED_FOLDER}"));
    (!document.prepare.is_empty()).then(|| files::plain(PREPARED_FOLDER.into(), source))
}

/// The commands of `prepare` for one seed.
pub struct Preparation<'a> {
    of: &'a Scenario,
    /// Its one host has a process for each command. It is to be run with its own seed.
    pub scenario: Scenario,
    commands: Vec<Located<Vec<String>>>,
}

impl Preparation<'_> {
    /// Finds each command's program, so that a missing one is reported at its own step.
    pub fn find_programs(&self, mut look: impl FnMut(&str) -> Found) -> Result<(), Error> {
        let mistake = resolve::resolve(&self.scenario, self.scenario.seed(), &mut look).err();
        let Some(Mistake::InText { bytes, message, help }) = mistake else { return Ok(()) };
        let processes = self.scenario.document.hosts.0.iter().flat_map(|(_, host)| &host.processes);
        let step = processes.zip(&self.commands).find(|(process, _)| process.path.bytes == bytes);
        let command = step.map_or(&self.commands[0], |(_, command)| command);
        Err(command.mistake(message, help).in_file(&self.of.path, &self.of.text))
    }

    /// Returns the error for a `problem` with the command at `place` in the host's plan.
    pub fn failure(&self, place: usize, problem: &str) -> Error {
        let command = &self.commands[place.min(self.commands.len() - 1)];
        let words = shlex::try_join(command.iter().map(String::as_str)).unwrap_or_default();
        let message =
            format!("a step of `prepare` failed with seed {}: {problem}", self.scenario.seed());
        command
            .mistake(message, format!("the command was: {words}"))
            .in_file(&self.of.path, &self.of.text)
    }
}

impl Scenario {
    /// Returns what must be run before this scenario can be resolved for `seed`, if anything.
    pub fn preparation(&self, seed: u64) -> Result<Option<Preparation<'_>>, Error> {
        if self.document.prepare.is_empty() {
            return Ok(None);
        }
        let drawn = self.for_seed(seed)?;
        let commands = drawn.as_ref().unwrap_or(self).commands_of_preparation();
        let commands = commands.map_err(|mistake| mistake.in_file(&self.path, &self.text))?;
        let text =
            self.text_of_preparation(&commands, self.seed_of(crate::frozen::Draw::Prepared, seed));
        let scenario = Self::parse(&text, &self.absolute_path(), &BTreeMap::new())?;
        Ok(Some(Preparation { of: self, scenario, commands }))
    }

    /// As [`Self::resolve`], with the `files` that the [preparation](Self::preparation) has made.
    pub fn resolve_with(
        &self,
        seed: u64,
        files: PreparedFiles,
        mut look: impl FnMut(&str) -> Found,
    ) -> Result<Resolved, Error> {
        let mut scenario = self.built_for(seed)?;
        scenario.hosts.prepared = Some(files);
        resolve::resolve(&scenario, seed, &mut look)
            .map_err(|mistake| mistake.in_file(&self.path, &self.text))
    }

    /// Each has the place of its step. There is at least one.
    fn commands_of_preparation(&self) -> Result<Vec<Located<Vec<String>>>> {
        let (mut commands, outsider) = (Vec::new(), HostInstance::outsider(HOST));
        for step in &self.document.prepare {
            let Some(run) = &step.run else { continue };
            if run.0.iter().any(|word| word.contains("{file:") && !word.contains("{{file:")) {
                let help = "have the command read the file, as in `[sh, -c, '… $(cat NAME)']`";
                return Err(run.mistake("`{file:…}` has no value until all steps are over", help));
            }
            let ids =
                step.for_each.as_ref().map(|names| self.hosts.select(Some(names))).transpose()?;
            let hosts =
                ids.map(|ids| Vec::from_iter(ids.iter().map(|id| &self.hosts.all[id.index()])));
            for host in hosts.unwrap_or(vec![&outsider]) {
                let arguments = Filler::new(&self.hosts, host, &run.bytes).words(&run.0[1..])?;
                commands.push(Located {
                    value: [&run.0[..1], &arguments].concat(),
                    bytes: run.bytes.clone(),
                });
            }
        }
        match self.document.prepare.first().filter(|_| commands.is_empty()) {
            Some(step) => {
                Err(step.mistake("`prepare` runs no command", "raise the `count` of its hosts"))
            }
            None => Ok(commands),
        }
    }

    fn text_of_preparation(&self, commands: &[Located<Vec<String>>], seed: u64) -> String {
        let defaults = json!(self.document.host_option_defaults);
        let mut host = Value::from_iter(INHERITED.map(|key| (key, defaults[key].clone())));
        host["files"] = json!({ PREPARED_FOLDER: { "type": "directory" } });
        host["keep"] = json!([PREPARED_FOLDER]);
        let processes = (0_usize..).zip(commands).map(|(place, command)| {
            json!({
                "path": command[0],
                "args": arguments(command),
                "working_directory": PREPARED_FOLDER,
                "after": place.checked_sub(1).map(|previous| format!("./{previous}")),
            })
        });
        host["processes"] = processes.collect();
        let general = &self.document.general;
        to_yaml(&json!({
            "general": {
                "seed": seed,
                "stop_time": TIME.num_seconds(),
                "date": self.date.earlier_by(TIME),
                "stop_after": HOST,
                "stop_at_first_failure": true,
                "folder": general.folder,
                "root": general.root,
                "keep_times": general.keep_times,
                "cpu_budget": general.cpu_budget,
            },
            "hosts": { HOST: host },
        }))
    }

    /// Returns steps that make the same files whichever hosts a scenario has.
    pub(crate) fn steps_spelt_out(&self) -> Option<Value> {
        let words = |command: &[String]| [&command[..1], &arguments(command)].concat();
        let commands = self.commands_of_preparation().ok()?;
        Some(commands.iter().map(|command| json!({ "run": words(command) })).collect())
    }
}

/// Returns the arguments of a `command`, as a scenario must write them.
fn arguments(command: &[String]) -> Vec<String> {
    command[1..].iter().map(|word| escape(word)).collect()
}
