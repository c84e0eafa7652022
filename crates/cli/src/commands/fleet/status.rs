use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use indicatif::DecimalBytes;
use serde::Serialize;
use tidelock_dispatch as dispatch;
use tidelock_fleet::audit::{self, Condition, Report, ShelfReport};
use tidelock_fleet::jobs::Keepers;
use tidelock_fleet::{Address, Client, Plan, Role, keeper};
use tidelock_ledger::{Body, Fact, Ledger, Topic};
use tidelock_untrusted::Escaped;

use super::{bad_input, unanswered};
use crate::error::{Exit, Result};
use crate::output::conclude;
use crate::sweeping::{until_interrupted, until_signal};

/// Long enough for an election.
const PATIENCE: Duration = Duration::from_secs(6);

/// Print how keepers, shelves, copies, workers and orders are doing. Exits with 1 unless all is whole
#[derive(clap::Args)]
#[command(after_help = "\
A fleet is whole if every server serves, has room and can write, every keeper has every sweep's inputs,
every run has all its copies, and workers can store new ones.
A copy counts once its size has been checked since its shelf's start.
Its bytes are read in rotation, or by `tidelock fleet audit`.")]
pub struct Status {
    /// The owner's, a reader's or a worker's file from `fleet plan`
    plan: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    // Lets you watch copies, the audit and users' shares. Off because it opens a port. Turn it on if
    // you run Prometheus. See journal/shelves.md.
    /// Serve the status here as Prometheus metrics, until stopped
    #[arg(long, value_name = "ADDRESS:PORT", conflicts_with = "json")]
    metrics: Option<SocketAddr>,
    /// Serve the status as a live page on this port of 127.0.0.1, until stopped. 0 takes any free port
    #[arg(long, value_name = "PORT", conflicts_with_all = ["json", "metrics"])]
    page: Option<u16>,
}

/// All that is printed.
#[derive(Default, Serialize)]
pub struct Overview {
    pub is_whole: bool,
    pub keepers: Vec<KeeperLine>,
    /// The keepers that a cluster was founded without, and whose journals have not been merged since.
    skipped_journals: Vec<String>,
    /// Why the retention deletes nothing, though it is set to.
    suspended_retention: Option<String>,
    /// The sweeps of which the keepers lack an input.
    incomplete_sweeps: Vec<String>,
    /// The keepers that haven't shown inputs which others have, each with how many.
    short_keepers: BTreeMap<String, usize>,
    /// The clients whose earlier plans are revoked.
    revoked: BTreeSet<String>,
    pub audit: Option<Report>,
    pub work: Option<dispatch::Overview>,
    /// Why there is no audit.
    problem: Option<String>,
}

#[derive(Serialize)]
pub struct KeeperLine {
    pub name: String,
    address: Address,
    #[serde(flatten)]
    pub status: Option<keeper::Status>,
    problem: Option<String>,
}

impl Status {
    pub fn execute(self) -> Result<Exit> {
        let plan = Plan::read(&self.plan).map_err(bad_input)?;
        plan.require(&[Role::Owner, Role::Reader, Role::Worker, Role::Keeper])
            .map_err(bad_input)?;
        crate::sweeping::log_warnings();
        if let Some(address) = self.metrics {
            return until_signal(super::gauges::serve(&plan, address)).map(|_| Exit::Passed);
        }
        if let Some(port) = self.page {
            return until_signal(super::page::serve(&plan, port)).map(|_| Exit::Passed);
        }
        let overview = until_interrupted(Overview::of(&plan))?;
        match self.json {
            true => conclude(overview.exit(), serde_json::json!(overview)),
            false => conclude(overview.exit(), overview),
        }
    }
}

impl Overview {
    pub async fn of(plan: &Plan) -> Result<Self> {
        let client = Client::new(plan).map_err(bad_input)?.with_patience(PATIENCE);
        let ledger: Arc<dyn Ledger> = Arc::new(client.clone());
        let duties = Keepers(client.clone());
        // During an upgrade, a keeper that has only the whole catalog may be the one that answers.
        let catalog = async {
            match ledger.catalog_of_fleet().await {
                Err(tidelock_ledger::Error::Refused(_)) => ledger.catalog().await,
                read => read,
            }
        };
        let mut overview = match tokio::try_join!(
            catalog,
            duties.incomplete_sweeps(),
            duties.short_keepers(),
            audit::checked_report(&client)
        ) {
            Ok((catalog, incomplete_sweeps, short_keepers, report)) => {
                let skipped = catalog.skipped_journals().map(|journal| journal.keeper.clone());
                let (skipped_journals, audit) = (skipped.collect(), Some(report));
                let (work, revoked) = tokio::join!(duties.overview(), revoked(&ledger));
                let work = work.ok();
                Self {
                    revoked,
                    skipped_journals,
                    suspended_retention: super::stores::suspension_of(&catalog),
                    incomplete_sweeps,
                    short_keepers,
                    audit,
                    work,
                    ..Self::default()
                }
            }
            Err(tidelock_ledger::Error::Unavailable(problem)) => {
                Self { problem: Some(problem), ..Self::default() }
            }
            Err(error) => return Err(unanswered(error)),
        };
        overview.ask_keepers(plan, &client).await;
        Ok(overview)
    }

    /// Asks again for what costs the fleet little: all but the shelves, the copies and the inputs.
    pub async fn refresh(&mut self, plan: &Plan, client: &Client) {
        self.work = Keepers(client.clone().with_patience(Duration::ZERO)).overview().await.ok();
        self.ask_keepers(plan, client).await;
    }

    async fn ask_keepers(&mut self, plan: &Plan, client: &Client) {
        let line = |(server, (name, status)): (
            &tidelock_fleet::Server,
            (_, tidelock_ledger::Result<_>),
        )| {
            let problem = status.as_ref().err().map(ToString::to_string);
            KeeperLine { name, address: server.address.clone(), status: status.ok(), problem }
        };
        self.keepers = plan.keepers.iter().zip(client.keepers().await).map(line).collect();
        self.is_whole = self.shows_no_flaw();
    }

    fn shows_no_flaw(&self) -> bool {
        let is_well = |line: &KeeperLine| line.status.as_ref().is_some_and(keeper::Status::is_well);
        self.keepers.iter().all(is_well)
            && self.skipped_journals.is_empty()
            && self.incomplete_sweeps.is_empty()
            && self.short_keepers.is_empty()
            && self.audit.as_ref().is_some_and(Report::is_whole)
            && self.work.as_ref().is_some_and(|work| work.stall.is_none())
    }

    pub fn exit(&self) -> Exit {
        if self.is_whole { Exit::Passed } else { Exit::Failed }
    }
}

/// To read them also leaves receipts for them here. Keepers of an earlier version refuse the topic, and have none.
async fn revoked(ledger: &Arc<dyn Ledger>) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    let note = |fact: Fact| {
        if let Body::Revoked(revocation) = fact.body {
            names.insert(revocation.name);
        }
    };
    ledger.follow(Topic::Revocations).catch_up(note).await.ok();
    names
}

impl Display for Overview {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for line in &self.keepers {
            write_keeper(out, line, self.short_keepers.get(&line.name))?;
        }
        for keeper in &self.skipped_journals {
            writeln!(
                out,
                "the journal of keeper {keeper} was skipped, so the ledger may lack facts; bring it back, and if that doesn't end this, see --give-up"
            )?;
        }
        if let Some(suspension) = &self.suspended_retention {
            writeln!(out, "{suspension}")?;
        }
        for sweep in &self.incomplete_sweeps {
            let sweep = Escaped::field(sweep);
            writeln!(out, "sweep  {sweep} lacks inputs; submit it again with its scenario")?;
        }
        match &self.audit {
            Some(report) => {
                report.shelves.iter().try_for_each(|shelf| write_shelf(out, shelf))?;
                if let Some(problem) = &report.bucket_problem {
                    writeln!(out, "the bucket fails: {}", Escaped::field(problem))?;
                }
                write_copies(out, report)?;
            }
            None => writeln!(out, "nothing is known of the shelves, since no keeper is elected")?,
        }
        if !self.revoked.is_empty() {
            let names = Vec::from_iter(self.revoked.iter().map(String::as_str)).join(", ");
            writeln!(out, "the earlier plans of {} are revoked", Escaped::field(names))?;
        }
        if let Some(work) = &self.work {
            super::work::write(out, work)?;
        } else if self.audit.is_some() {
            writeln!(out, "nothing is known of the workers, since the dispatcher doesn't answer")?;
        }
        out.write_str(if self.is_whole { "the fleet is whole" } else { "the fleet is NOT whole" })
    }
}

fn write_keeper(
    out: &mut fmt::Formatter,
    line: &KeeperLine,
    shortage: Option<&usize>,
) -> fmt::Result {
    let KeeperLine { name, address, status, problem } = line;
    write!(out, "keeper {name:<4} {address:<21} ")?;
    let Some(keeper::Status {
        standing, facts, is_full, disk_problem, last_failure, version, ..
    }) = status
    else {
        return writeln!(out, "silent: {}", problem.as_deref().unwrap_or_default());
    };
    write!(out, "{standing}; {facts} facts")?;
    if version.as_deref() != Some(tidelock_runner::version()) {
        write!(
            out,
            "; Tidelock {}",
            Escaped::field(version.as_deref().unwrap_or("of an earlier release"))
        )?;
    }
    if *is_full {
        write!(out, "; its disk is full")?;
    } else if let Some(problem) = disk_problem {
        write!(out, "; its disk fails: {}", Escaped::field(problem))?;
    }
    if let Some(count) = shortage {
        write!(out, "; it hasn't shown {count} inputs that others have")?;
    }
    if let Some(failure) = last_failure {
        write!(out, "; {}", Escaped::field(failure))?;
    }
    writeln!(out)
}

/// With less room than this, a trial write fails because the disk is full.
const TRIAL_ROOM_BYTES: u64 = 1 << 20;

fn write_shelf(out: &mut fmt::Formatter, shelf: &ShelfReport) -> fmt::Result {
    let ShelfReport { name, address, copies, unaudited_copies, .. } = shelf;
    let condition = match shelf.condition {
        Condition::Serving => "serving",
        Condition::Full
            if shelf.disk_problem.is_some() && shelf.free_bytes > Some(TRIAL_ROOM_BYTES) =>
        {
            "full or failing"
        }
        Condition::Full => "full, so it refuses writes",
        Condition::Silent => "silent",
        Condition::Emptying => "being emptied",
        Condition::Retired => return writeln!(out, "shelf  {name:<4} {address:<21} retired"),
    };
    write!(out, "shelf  {name:<4} {address:<21} {condition}; ")?;
    write!(out, "{copies} copies, {}", DecimalBytes(shelf.bytes))?;
    if let Some(free_bytes) = shelf.free_bytes {
        write!(out, "; {} free", DecimalBytes(free_bytes))?;
    }
    match shelf.problem.as_ref().or(shelf.disk_problem.as_ref()) {
        Some(problem) => writeln!(out, "; {}", Escaped::field(problem)),
        None if *unaudited_copies > 0 => {
            writeln!(out, "; {unaudited_copies} don't count until they are audited")
        }
        None => writeln!(out),
    }
}

fn write_copies(out: &mut fmt::Formatter, report: &Report) -> fmt::Result {
    let Report { blobs, copies, short_blobs, lost_runs, unread_copies, .. } = report;
    let age = |seconds| humantime::format_duration(Duration::from_secs(seconds));
    writeln!(out, "{blobs} blobs have {copies} copies that count")?;
    if let Some(seconds) = report.oldest_read_s {
        writeln!(
            out,
            "{} copies were read in full, the oldest {} ago",
            copies - unread_copies,
            age(seconds)
        )?;
    }
    if *unread_copies > 0 {
        let term = age(report.term_s);
        writeln!(
            out,
            "{unread_copies} copies have not been read in full since their shelf started, by the keeper that was elected {term} ago"
        )?;
    }
    if let stores @ 1.. = report.unaudited_sweeps {
        writeln!(
            out,
            "{stores} stores are still to be audited, and their copies don't count until then"
        )?;
    } else if *short_blobs > 0 {
        writeln!(out, "{short_blobs} blobs have too few copies")?;
    }
    if *lost_runs > 0 {
        writeln!(out, "{lost_runs} runs are lost, until workers have run them again")?;
    }
    if let runs @ 1.. = report.irreplaceable_runs {
        writeln!(
            out,
            "{runs} nondeterministic runs have lost their traces, which no worker can make again"
        )?;
    }
    Ok(())
}

#[test]
fn a_fleet_whose_dispatcher_does_not_answer_is_not_whole() {
    let silent = Overview { audit: Some(Report::default()), ..Overview::default() };
    assert!(!silent.shows_no_flaw() && silent.to_string().contains("dispatcher"));
    let work = Some(dispatch::Overview::default());
    assert!(Overview { work, ..silent }.shows_no_flaw());
}
