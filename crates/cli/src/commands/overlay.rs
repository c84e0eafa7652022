//! `trace peers` and `trace follow`: who talks to whom, and the way of one message.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use tidelock_protocol::Instant;
use tidelock_runner::{replayed_payloads, stored_payloads};
use tidelock_trace::connections::Overlay;
use tidelock_trace::follow::{Start, follow};
use tidelock_trace::{Run, show};

use super::trace::style;
use crate::error::{Error, Exit, Result};
use crate::output::{self, advise};
use crate::{arguments, attempt, original};

#[derive(clap::Args)]
pub struct Peers {
    /// A run's folder
    run: PathBuf,
    /// Only open connections, and datagrams of the 30 s before this virtual time [default: the whole run]
    #[arg(long, value_name = "TIME", value_parser = arguments::instant)]
    at: Option<Instant>,
    /// Only the peers of these hosts; NAME* stands for all that start so
    #[arg(long = "host", value_name = "NAME", value_delimiter = ',')]
    hosts: Vec<String>,
    /// Print a JSON object for each pair
    #[arg(long)]
    json: bool,
    /// Print a graph for Graphviz
    #[arg(long, conflicts_with = "json")]
    dot: bool,
}

#[derive(clap::Args)]
pub struct Follow {
    /// A run's folder
    run: PathBuf,
    /// A host that wrote or read the message
    #[arg(long, value_name = "NAME")]
    host: String,
    /// The message is the one that it wrote or read nearest to this virtual time
    #[arg(long, value_name = "TIME", value_parser = arguments::instant)]
    at: Instant,
    /// Choose only among what it exchanged with this host
    #[arg(long, value_name = "NAME")]
    peer: Option<String>,
    /// Choose a message with this text, such as an id, and know it by that alone
    #[arg(long, value_name = "TEXT")]
    containing: Option<OsString>,
    /// How long before and after that time to search
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = arguments::instant)]
    within: Instant,
    /// Print a JSON object for each hop
    #[arg(long)]
    json: bool,
}

/// Opens a run that has all its hosts, and that lasted until the time `at`.
fn open_whole(folder: &std::path::Path, at: Option<Instant>) -> Result<Run> {
    let run = original::open_to_show(folder)?;
    original::require_recorded(run.manifest(), None)?;
    let ended = run.manifest().ended_ns;
    if at.is_some_and(|at| at > ended) {
        return Err(Error::new(
            Exit::BadInput,
            format_args!("the run ended at {ended}, before --at"),
        ));
    }
    Ok(run)
}

impl Peers {
    pub fn execute(self) -> Result<Exit> {
        let run = open_whole(&self.run, self.at)?;
        let (hosts, overlay) = (run.hosts_named(&self.hosts)?, Overlay::read(&run, self.at)?);
        output::print(|out| match self {
            Self { dot: true, .. } => Ok(show::dot(&run, &overlay, &hosts, out)?),
            Self { json, .. } => Ok(show::peers(&run, &overlay, &hosts, style(json), out)?),
        })?;
        Ok(Exit::Passed)
    }
}

impl Follow {
    pub fn execute(self) -> Result<Exit> {
        let run = open_whole(&self.run, Some(self.at))?;
        let start = Start {
            host: run.host(&self.host)?,
            at: self.at,
            peer: self.peer.as_deref().map(|peer| run.host(peer)).transpose()?,
            containing: self.containing.map(OsString::into_vec).filter(|text| !text.is_empty()),
        };
        let within = self.within - Instant::ZERO;
        let (first, last) = (self.at - within, (self.at + within).min(run.manifest().ended_ns));
        let payloads = if run.manifest().payloads {
            stored_payloads(&run, first..=last)?
        } else {
            let original = original::open(&self.run)?;
            advise(format_args!(
                "note: running all hosts again until {last}, for their packets' data"
            ));
            attempt::watched(last, |watch| replayed_payloads(&original, &run, first..=last, watch))?
        };
        let Some(trail) = follow(&run, &payloads, &start)? else {
            let problem =
                format_args!("{} wrote and read no such data from {first} to {last}", self.host);
            return Err(Error::new(Exit::BadInput, problem)
                .help("`tidelock trace packets` shows when it did"));
        };
        output::print(|out| Ok(trail.write(style(self.json), out)?))?;
        Ok(Exit::Passed)
    }
}
