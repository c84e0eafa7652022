//! What a run must show, beyond its processes' final states. Checks are only read here; they are
//! judged after the run.

mod checker;
mod mentions;
mod names;
pub(crate) mod pattern;
mod slips;

use tidelock_protocol::{HostId, Instant};

pub use self::checker::Checker;
pub use self::names::check_signatures;
pub(crate) use self::names::part_namesakes;
use self::names::{name_of, signature_of};
pub use self::pattern::{Pattern, refuse_impossible};
pub use self::slips::refuse_slips;
use crate::ReadSideFile;
use crate::document::{self, Consistency, Document, FinalState, Located};
use crate::error::{Mistake, Result};
use crate::hosts::Hosts;
use crate::measures::{self, Bound, Measure};
use crate::places::Places;

#[derive(Clone, Debug)]
pub struct Check {
    pub name: String,
    /// In order of id.
    pub hosts: Vec<HostId>,
    pub requirement: Requirement,
    /// Of the assertions that ask to be met by some seed, only these must be. `None` stands for all.
    pub must_reach: Option<Vec<String>>,
}

/// Patterns are matched against each line of stdout and stderr.
#[derive(Clone, Debug)]
pub enum Requirement {
    /// Each of the hosts prints it, or `at_least` so many of them.
    MustPrint {
        pattern: Pattern,
        from: Instant,
        at_least: Option<usize>,
        by: Option<Instant>,
    },
    MustNotPrint {
        pattern: Pattern,
    },
    /// Each of their processes that is expected to end has ended by then.
    Deadline(Instant),
    /// What their programs assert through an Antithesis SDK holds.
    Assertions,
    /// The history that they print together has this property.
    History(Consistency),
    /// The measure at this place among the scenario's is within the bounds.
    Measure {
        place: usize,
        bounds: Vec<Bound>,
    },
    Checker(Checker),
}

impl Check {
    /// That of its failures. Those of assertions are named after the assertion instead.
    pub fn signature(&self) -> String {
        signature_of(&self.name)
    }

    /// Whether it could fail on such a host.
    pub(crate) fn bears_on(&self, host: &document::Host) -> bool {
        let mut processes = host.processes.iter();
        match self.requirement {
            Requirement::Deadline(_) => processes.any(|it| it.expected() != FinalState::Running),
            Requirement::MustNotPrint { .. } | Requirement::Assertions => processes.len() > 0,
            _ => true,
        }
    }
}

pub fn read(
    document: &Document,
    hosts: &Hosts,
    places: &Places,
    measures: &[Measure],
    read: &mut ReadSideFile<'_>,
) -> Result<Vec<Check>> {
    let all = &hosts.all;
    let read_one = |check: &Located<document::Check>| {
        let mut hosts = hosts.select(check.hosts.as_ref())?;
        let requirement = requirement(check, hosts.len(), places, measures, read)?;
        if let Requirement::Measure { place, .. } = requirement {
            hosts.clone_from(&measures[place].hosts);
        }
        if hosts.is_empty() {
            let help = "name a group whose `count` isn't 0, or remove the check";
            return Err(check.mistake("this check has no host, so it could never fail", help));
        }
        let read = Check {
            name: name_of(check),
            hosts,
            requirement,
            must_reach: check.must_reach.clone(),
        };
        if !read.hosts.iter().any(|host| read.bears_on(all[host.index()].written(document))) {
            let help = "name hosts that run something; a `deadline` needs a process that is expected to end";
            return Err(check.mistake("this check fits no process, so it could never fail", help));
        }
        Ok(read)
    };
    document.checks.iter().map(read_one).collect()
}

/// The commands that a scenario's text would run on the real machine. Each word is quoted and
/// escaped where need be, so that what is shown is what would run.
pub fn checker_commands(text: &str) -> Vec<String> {
    let show = |word: &String| {
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "_./-=".contains(letter);
        match !word.is_empty() && word.chars().all(is_plain) {
            true => word.clone(),
            false => format!("{word:?}"),
        }
    };
    let checks = Document::parse(text).map(|document| document.checks).unwrap_or_default();
    let commands = checks.iter().filter_map(|check| check.run.as_ref());
    commands.map(|words| Vec::from_iter(words.0.iter().map(show)).join(" ")).collect()
}

fn requirement(
    check: &Located<document::Check>,
    host_count: usize,
    places: &Places,
    measures: &[Measure],
    read: &mut ReadSideFile<'_>,
) -> Result<Requirement> {
    if let (Some(by), None) = (&check.by, &check.must_print) {
        return Err(by.mistake("`by` goes with `must_print`", "remove it, or use `deadline`"));
    }
    if let (Some(timeout), None) = (&check.timeout, &check.run) {
        return Err(timeout.mistake("`timeout` goes with `run`", "remove it, or use `deadline`"));
    }
    if let (Some(file), None) = (check.files.first(), &check.run) {
        return Err(file.mistake("`files` goes with `run`", "remove it"));
    }
    if check.must_reach.is_some() && check.assertions.is_none() {
        return Err(check.mistake("`must_reach` goes with `assertions`", "remove it"));
    }
    if (check.from.is_some() || check.at_least.is_some()) && check.must_print.is_none() {
        return Err(check.mistake("`from` and `at_least` go with `must_print`", "remove them"));
    }
    if let (Some((statistic, range)), None) =
        (measures::written_bounds(check).next(), &check.measure)
    {
        return Err(range.mistake(format!("`{statistic}` goes with `measure`"), "name one"));
    }
    let mut required = Vec::new();
    if let Some(text) = &check.must_print {
        required.push(must_print(check, text, host_count)?);
    }
    if let Some(name) = &check.measure {
        required.push(bounded_measure(check, name, measures)?);
    }
    if let Some(text) = &check.must_not_print {
        required.push(Requirement::MustNotPrint { pattern: pattern::compile(text)? });
    }
    if let Some(time) = check.deadline {
        required.push(Requirement::Deadline(time.instant()));
    }
    if check.assertions.is_some() {
        required.push(Requirement::Assertions);
    }
    required.extend(check.history.map(Requirement::History));
    if let Some(command) = &check.run {
        let checker = Checker::read(check, command, &places.folder, read)?;
        required.push(Requirement::Checker(checker));
    }
    required.pop().filter(|_| required.is_empty()).ok_or_else(|| {
        let help =
            "give it one of `must_print`, `must_not_print`, `deadline`, `assertions`, `history`, `measure` and `run`";
        check.mistake("a check requires exactly one thing", help)
    })
}

fn must_print(
    check: &Located<document::Check>,
    text: &Located<String>,
    host_count: usize,
) -> Result<Requirement> {
    let from = check.from.as_ref().map_or(Instant::ZERO, |from| from.instant());
    let by = check.by.as_ref().map(|by| by.instant());
    if by.is_some_and(|by| by < from) {
        return Err(check.mistake("`by` is before `from`, so no line could count", "swap them"));
    }
    let at_least = check.at_least.as_ref().map(|quota| quota.of(host_count));
    if host_count > 0 && at_least.is_some_and(|wanted| wanted > host_count) {
        let problem = format!("`at_least` is more than this check's {host_count} hosts");
        return Err(check.mistake(problem, "for a share, write `%` after the number"));
    }
    Ok(Requirement::MustPrint { pattern: pattern::compile(text)?, from, at_least, by })
}

fn bounded_measure(
    check: &Located<document::Check>,
    name: &Located<String>,
    measures: &[Measure],
) -> Result<Requirement> {
    if let Some(hosts) = &check.hosts {
        return Err(hosts.mistake("a measure has its own `hosts`", "move them there"));
    }
    let Some(place) = measures.iter().position(|measure| measure.name == name.value) else {
        let known = measures.iter().map(|measure| measure.name.as_str());
        return Err(Mistake::unknown(name.bytes.clone(), "measure", name, known));
    };
    Ok(Requirement::Measure { place, bounds: measures::read_bounds(check, &measures[place])? })
}
