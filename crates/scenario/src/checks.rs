//! What a run must show, beyond its processes' final states. Checks are only read here; they are
//! judged after the run, and never change it.

use std::path::PathBuf;

use regex::bytes::Regex;
use tidelock_protocol::{HostId, Instant};

use crate::document::values::Located;
use crate::document::{self, Document};
use crate::error::Result;
use crate::hosts::Hosts;
use crate::places::{self, Places};

#[derive(Clone, Debug)]
pub struct Check {
    pub name: String,
    /// In order of id.
    pub hosts: Vec<HostId>,
    pub requirement: Requirement,
}

/// Patterns are matched against each line of stdout and stderr.
#[derive(Clone, Debug)]
pub enum Requirement {
    /// Each of the hosts prints it.
    MustPrint {
        pattern: Regex,
        by: Option<Instant>,
    },
    MustNotPrint {
        pattern: Regex,
    },
    /// Each of their processes that is expected to end has ended by then.
    Deadline(Instant),
    /// A real program that is run on the outputs and exits with 0. A bare name is left as it is.
    Checker {
        program: PathBuf,
        arguments: Vec<String>,
    },
}

pub fn read(document: &Document, hosts: &Hosts, places: &Places) -> Result<Vec<Check>> {
    let read_one = |check: &Located<document::Check>| {
        let (described, requirement) = requirement(check, places)?;
        let name = check.name.clone().unwrap_or(described);
        Ok(Check { name, hosts: hosts.select(check.hosts.as_ref())?, requirement })
    };
    document.checks.iter().map(read_one).collect()
}

/// Also gives a name for it.
fn requirement(check: &Located<document::Check>, places: &Places) -> Result<(String, Requirement)> {
    if let (Some(by), None) = (&check.by, &check.must_print) {
        return Err(by.mistake("`by` goes with `must_print`", "remove it, or use `deadline`"));
    }
    Ok(match (&check.must_print, &check.must_not_print, check.deadline, &check.run) {
        (Some(text), None, None, None) => {
            let by = check.by.as_ref().map(|by| by.instant());
            let requirement = Requirement::MustPrint { pattern: pattern(text)?, by };
            (format!("must print /{}/", text.value), requirement)
        }
        (None, Some(text), None, None) => {
            let requirement = Requirement::MustNotPrint { pattern: pattern(text)? };
            (format!("must not print /{}/", text.value), requirement)
        }
        (None, None, Some(time), None) => {
            (format!("must end by {time}"), Requirement::Deadline(time.instant()))
        }
        (None, None, None, Some(command)) => {
            let empty = || command.mistake("the command is empty", "name a program");
            let (name, arguments) = command.0.split_first().ok_or_else(empty)?;
            let program = if name.contains('/') {
                places::real_path(&places.folder, name)
            } else {
                name.into()
            };
            (command.0.join(" "), Requirement::Checker { program, arguments: arguments.to_vec() })
        }
        _ => {
            let help = "give it one of `must_print`, `must_not_print`, `deadline` and `run`";
            return Err(check.mistake("a check requires exactly one thing", help));
        }
    })
}

fn pattern(text: &Located<String>) -> Result<Regex> {
    Regex::new(text).map_err(|error| {
        let error = error.to_string();
        let cause = error.rsplit("error: ").next().unwrap_or_default();
        text.mistake(format!("bad regular expression: {cause}"), "put `\\` before a plain ( [ or {")
    })
}
