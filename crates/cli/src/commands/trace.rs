use std::io::Write;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use regex::bytes::Regex;
use tidelock_consistency::{write_edn, write_json};
use tidelock_hunt::Query;
use tidelock_protocol::Instant;
use tidelock_protocol::call::signature;
use tidelock_runner::{MISSED_FAULT, Recipe, strikes_of};
use tidelock_scenario::Variant;
use tidelock_trace::show::{self, Style};
use tidelock_trace::{Connection, Filter, Run};
use tidelock_untrusted::Escaping;

use crate::attempt::RunOptions;
use crate::error::{Error, Exit, Result};
use crate::output::note;
use crate::sweeping::{StoreAddress, log_warnings};
use crate::{allocator, arguments, original, output};

/// Read a run's calls, packets, output or faults
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tidelock trace syscalls run41 --host relay7 --from 12s --to 13s --call read,write
  tidelock trace syscalls run41 --host relay7 --to 1s --replay
  tidelock trace packets run41 --connection client3,relay7:9001 --json
  tidelock trace packets run41 --host relay7 --pcap relay7.pcap
  tidelock trace output run41 --host 'relay*' --host client3
  tidelock trace output night.store --grep 'stepping down' --before-failure
  tidelock trace peers run41 --at 100s --dot
  tidelock trace follow run41 --host client3 --at 12.5s
  tidelock trace perfetto run41 --host relay7 --to 5s --out relay7.json")]
pub struct Trace {
    #[command(subcommand)]
    view: View,
}

#[derive(clap::Subcommand)]
enum View {
    /// List syscalls, like strace
    Syscalls {
        #[command(flatten)]
        part: Part,
        #[command(flatten)]
        calls: Calls,
        // Shows what the trace has no room for. Off because it runs the host's programs again. Turn
        // it on when a call's numbers don't say enough. See journal/trace-format.md.
        /// Show addresses, structures and data in place of pointers, by running the one --host's programs again
        #[arg(long, requires = "hosts")]
        replay: bool,
        /// Print a JSON object on each line
        #[arg(long)]
        json: bool,
    },
    /// List the packets between hosts, like tcpdump
    Packets {
        #[command(flatten)]
        part: Part,
        /// Only between these ends, each HOST, HOST:PORT or :PORT; one end is enough
        #[arg(long, value_name = "END,END")]
        connection: Option<String>,
        /// List the packets inside the hosts' TUN devices of this name instead
        #[arg(long, value_name = "NAME", conflicts_with = "connection")]
        device: Option<String>,
        /// Print a JSON object on each line
        #[arg(long, conflicts_with = "pcap")]
        json: bool,
        /// Write a capture for Wireshark; - is stdout
        #[arg(long, value_name = "FILE")]
        pcap: Option<PathBuf>,
    },
    /// Merge what programs printed, by virtual time; or search all the runs of a store
    #[command(mut_arg("run", |run| run.value_name("RUN|STORE").help("A run's folder, or a store")))]
    Output {
        #[command(flatten)]
        part: Part,
        #[command(flatten)]
        lines: Lines,
        /// Print a JSON object on each line
        #[arg(long)]
        json: bool,
    },
    /// List which hosts exchange data with which, through NATs
    Peers(super::overlay::Peers),
    /// Follow a message from host to host, back to where it began and on to where it stopped
    Follow(super::overlay::Follow),
    /// List the faults that took effect, on hosts and on their links
    Faults {
        #[command(flatten)]
        part: Part,
        /// Print a JSON object on each line
        #[arg(long)]
        json: bool,
    },
    /// List what each host drew from the seed: its place, link, NAT, version and absences
    Hosts {
        /// A run's folder
        run: PathBuf,
        /// Only these hosts; NAME* stands for all that start so
        #[arg(long = "host", value_name = "NAME", value_delimiter = ',')]
        hosts: Vec<String>,
        /// Print a JSON object on each line
        #[arg(long)]
        json: bool,
    },
    /// Print the run's scenario with all that chaos did written out as faults. It gives the same run
    Scenario {
        /// A run's folder
        run: PathBuf,
    },
    /// Export the operations that clients printed, as EDN for Jepsen's checkers
    History {
        /// A run's folder
        run: PathBuf,
        /// Only these hosts; NAME* stands for all that start so
        #[arg(long = "host", value_name = "NAME", value_delimiter = ',')]
        hosts: Vec<String>,
        /// Print a JSON object on each line
        #[arg(long)]
        json: bool,
    },
    /// Export calls and packets for ui.perfetto.dev
    Perfetto {
        #[command(flatten)]
        part: Part,
        #[command(flatten)]
        calls: Calls,
        /// Write here and not to stdout
        #[arg(long, short, value_name = "FILE")]
        out: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
struct Part {
    /// A run's folder
    run: PathBuf,
    /// Only these hosts; NAME* stands for all that start so
    #[arg(long = "host", value_name = "NAME", value_delimiter = ',')]
    hosts: Vec<String>,
    /// Only from this virtual time on, such as 1.5s
    #[arg(long, value_name = "TIME", value_parser = arguments::instant)]
    from: Option<Instant>,
    /// Only up to this virtual time
    #[arg(long, value_name = "TIME", value_parser = arguments::instant)]
    to: Option<Instant>,
}

#[derive(clap::Args)]
struct Calls {
    /// Only this process
    #[arg(long, value_name = "PID")]
    process: Option<u32>,
    /// Only these syscalls
    #[arg(long = "call", value_name = "NAME", value_delimiter = ',', value_parser = call_number)]
    calls: Vec<u16>,
    /// Only calls on this descriptor
    #[arg(long, value_name = "N")]
    fd: Option<i32>,
}

#[derive(clap::Args)]
struct Lines {
    /// Only the scenario's process with this id
    #[arg(long, value_name = "PID")]
    process: Option<u32>,
    /// Only the lines that match
    #[arg(long, value_name = "REGEX")]
    grep: Option<Regex>,
    /// Only runs that have a failure with this in its signature
    #[arg(long, value_name = "TEXT")]
    failure: Option<String>,
    /// Only runs that failed, and only up to their first failure, or to that of --failure
    #[arg(long)]
    before_failure: bool,
    /// The fleet that holds the sweep, whose name is then given in place of a store
    #[arg(long, value_name = "FLEET.json")]
    fleet: Option<PathBuf>,
}

impl Trace {
    pub fn execute(self) -> Result<Exit> {
        match self.view {
            View::Syscalls { part, calls, replay, json } => {
                let (run, filter) = part.open()?;
                let filter = calls.narrow(filter);
                if replay {
                    return replay_syscalls(&run, &filter, style(json));
                }
                write_to(None, |out| show::syscalls(&run, &filter, signature, style(json), out))
            }
            View::Packets { part, device: Some(device), json, pcap, .. } => {
                let ((run, filter), style) = (part.open()?, pcap.is_none().then(|| style(json)));
                write_to(pcap.as_deref(), |out| show::tunnelled(&run, &filter, &device, style, out))
            }
            View::Packets { part, connection, json, pcap, .. } => {
                let (run, mut filter) = part.open()?;
                filter.connection =
                    connection.map(|it| Connection::parse(&run, &it)).transpose()?;
                write_to(pcap.as_deref(), |out| match pcap {
                    Some(_) => show::pcap(&run, &filter, out),
                    None => show::packets(&run, &filter, style(json), out),
                })
            }
            View::Output { part, lines, json } => show_output(part, lines, style(json)),
            View::Peers(command) => command.execute(),
            View::Follow(command) => command.execute(),
            View::Faults { part, json } => {
                let (run, filter) = part.open()?;
                write_to(None, |out| show::faults(&run, &filter, style(json), out))
            }
            View::Hosts { run, hosts, json } => {
                let (run, filter) = Part { run, hosts, from: None, to: None }.open()?;
                super::trace_hosts::show(&run, &filter.hosts, json).map(|()| Exit::Passed)
            }
            View::Scenario { run } => {
                let run = original::open_to_show(&run)?;
                original::require_recorded(run.manifest(), None)?;
                allocator::limit_for(run.folder());
                let recipe = Recipe::of(&run)?;
                let mut variant = Variant::whole(&recipe.scenario, recipe.seed)?;
                if run.manifest().verdict.failures.iter().any(|it| it.signature == MISSED_FAULT) {
                    note(format_args!("{MISSED_FAULT}, so any chaos is not written out"));
                    return write_to(None, |out| Ok(out.write_all(variant.text().as_bytes())?));
                }
                variant = variant.begun_at(run.fault_origin());
                if recipe.scenario.has_chaos() {
                    variant = variant.with_strikes(strikes_of(&run)?);
                }
                write_to(None, |out| Ok(out.write_all(variant.text().as_bytes())?))
            }
            View::History { run, hosts, json } => {
                let (run, filter) = Part { run, hosts, from: None, to: None }.open()?;
                allocator::limit_for(run.folder());
                let history =
                    tidelock_runner::read_history(run.cursors(&filter), run.manifest().format)?
                        .map_err(|malformed| Error::new(Exit::BadInput, malformed.text))?;
                let write = if json { write_json } else { write_edn };
                write_to(None, |out| Ok(write(&history, out)?))
            }
            View::Perfetto { part, calls, out } => {
                let (run, filter) = part.open()?;
                let filter = calls.narrow(filter);
                write_to(out.as_deref(), |out| {
                    show::perfetto(&run, &filter, signature, &mut Escaping(out))
                })
            }
        }
    }
}

fn replay_syscalls(run: &Run, filter: &Filter, style: Style) -> Result<Exit> {
    let [host] = filter.hosts[..] else {
        return Err(Error::new(Exit::BadInput, "--replay runs one host, so name only one"));
    };
    let original = original::open(run.folder())?;
    let alone = original::single_out(&original, run.name(host), filter.to, &RunOptions::default())?;
    let mut calls = show::Replayed::new(run, host, filter, signature, style);
    output::print(|out| Ok(alone.run_showing_accesses(&mut |frames| calls.add(frames, out))?))?;
    Ok(Exit::Passed)
}

fn write_to(
    path: Option<&Path>,
    show: impl FnOnce(&mut dyn Write) -> tidelock_trace::Result<()>,
) -> Result<Exit> {
    let write = |out: &mut dyn Write| Ok(show(out)?);
    match path {
        Some(path) => output::write_file(path, write)?,
        None => output::print(write)?,
    }
    Ok(Exit::Passed)
}

fn show_output(part: Part, lines: Lines, style: Style) -> Result<Exit> {
    let query = Query {
        filter: Filter { process: lines.process, ..part.times()? },
        hosts: part.hosts,
        pattern: lines.grep,
        failure: lines.failure,
        is_before_failure: lines.before_failure,
        style,
    };
    if let Some(address) = StoreAddress::unless_run(&part.run, lines.fleet) {
        return search_store(&address, query);
    }
    let run = original::open_to_show(&part.run)?;
    let Some(filter) = query.filter_for(&run)? else {
        let problem = format_args!("{} has no such failure", part.run.display());
        return Err(Error::new(Exit::BadInput, problem));
    };
    let is_wanted =
        |text: &[u8]| query.pattern.as_ref().is_none_or(|pattern| pattern.is_match(text));
    write_to(None, |out| show::matching_output(&run, &filter, &is_wanted, style, out))
}

fn search_store(address: &StoreAddress, query: Query) -> Result<Exit> {
    log_warnings();
    let mut matches = None;
    output::print(|out| {
        let mut written = Ok(());
        let print = |lines: &[u8]| {
            written = out.write_all(lines).and_then(|()| out.flush());
            if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let found = address.with_sweep(async |sweep| Ok(query.search(&sweep, print).await?))?;
        written?;
        matches = Some(found);
        Ok(())
    })?;
    matches.iter().for_each(note);
    Ok(if matches.is_some_and(|found| !found.unread.is_empty()) {
        Exit::NoResult
    } else {
        Exit::Passed
    })
}

impl Part {
    fn open(self) -> Result<(Run, Filter)> {
        let run = original::open_to_show(&self.run)?;
        let filter = Filter { hosts: run.hosts_named(&self.hosts)?, ..self.times()? };
        Ok((run, filter))
    }

    fn times(&self) -> Result<Filter> {
        let (from, to) = (self.from.unwrap_or(Instant::ZERO), self.to.unwrap_or(Instant::NEVER));
        if from > to {
            return Err(Error::new(Exit::BadInput, "--from is later than --to"));
        }
        Ok(Filter { from, to, ..Filter::default() })
    }
}

impl Calls {
    fn narrow(self, filter: Filter) -> Filter {
        Filter { process: self.process, calls: self.calls, descriptor: self.fd, ..filter }
    }
}

pub(super) fn style(json: bool) -> Style {
    if json { Style::Json } else { Style::Text }
}

fn call_number(name: &str) -> std::result::Result<u16, &'static str> {
    show::call_number(name).ok_or("Linux on x86-64 has no such syscall")
}
