//! A fleet's stores: the list, a deletion, and the retention.

use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use indicatif::DecimalBytes;
use tidelock_fleet::audit::{self, StoreReport};
use tidelock_fleet::{Client, Plan, Role};
use tidelock_ledger::{Catalog, Ledger, Retention as Setting};
use tidelock_untrusted::Escaped;

use super::mending::as_owner;
use super::{bad_input, unanswered};
use crate::error::{Exit, Result};
use crate::output::{conclude, print};
use crate::sweeping::{StoreAddress, log_warnings, until_interrupted};

const DAY: Duration = Duration::from_hours(24);

/// List the fleet's stores, with their users, sizes and standing orders
#[derive(clap::Args)]
pub struct Stores {
    /// The owner's, a reader's or a worker's file from `fleet plan`
    plan: PathBuf,
    /// Print one JSON object for each store
    #[arg(long)]
    json: bool,
}

/// Delete a store for good: its results, its traces, and the inputs that no other store needs
#[derive(clap::Args)]
#[command(after_help = "\
The store is gone when this returns, and its name is free. The keepers then free its room by themselves.")]
pub struct Delete {
    /// The owner's fleet.json
    plan: PathBuf,
    /// The store's name, as `fleet stores` shows it
    name: String,
    /// Delete it even if workers still have an order for it
    #[arg(long)]
    cancel: bool,
}

/// Show or set which stores the keepers delete unasked. By default they delete none
#[derive(clap::Args)]
#[command(after_help = "\
A pattern stays until --unkeep names it. A store with a standing order is always kept. After the keepers
have been restored from backups, the retention is suspended until you set it again.

Examples:
  tidelock fleet retention fleet.json --delete-after 90d --keep 'release-*,golden'
  tidelock fleet retention fleet.json --delete-after 90d --unkeep golden
  tidelock fleet retention fleet.json --off")]
pub struct Retention {
    /// The owner's fleet.json. A reader's will do to show the retention
    plan: PathBuf,
    /// Delete each store that has had no order and no result for this long, such as 90d
    #[arg(long, value_name = "AGE", value_parser = parse_age)]
    delete_after: Option<Duration>,
    /// Keep the stores whose names match these patterns too, in which * is any text
    #[arg(long, value_name = "PATTERN,…", value_delimiter = ',', requires = "delete_after")]
    keep: Vec<String>,
    /// Drop this pattern of an earlier --keep
    #[arg(long, value_name = "PATTERN", requires = "delete_after")]
    unkeep: Vec<String>,
    /// Delete no store unasked
    #[arg(long, conflicts_with = "delete_after")]
    off: bool,
}

/// Refuses the unit `m`, which is minutes, and is easily meant as months.
fn parse_age(text: &str) -> std::result::Result<Duration, String> {
    if text.split(|letter: char| !letter.is_alphabetic()).any(|unit| unit == "m") {
        return Err("write `min` for minutes, or `months`".into());
    }
    humantime::parse_duration(text).map_err(|error| error.to_string())
}

fn as_reader(path: &std::path::Path) -> Result<Client> {
    let plan = Plan::read(path).map_err(bad_input)?;
    plan.require(&[Role::Owner, Role::Reader, Role::Worker, Role::Keeper]).map_err(bad_input)?;
    log_warnings();
    Client::new(&plan).map_err(bad_input)
}

impl Stores {
    pub fn execute(self) -> Result<Exit> {
        let keepers = as_reader(&self.plan)?;
        let stores =
            until_interrupted(async { audit::stores(&keepers).await.map_err(unanswered) })?;
        print(|out| {
            if !self.json {
                return Ok(write_table(out, &stores)?);
            }
            for store in &stores {
                writeln!(out, "{}", serde_json::json!(store))?;
            }
            Ok(())
        })?;
        Ok(Exit::Passed)
    }
}

fn write_table(out: &mut dyn Write, stores: &[StoreReport]) -> std::io::Result<()> {
    let heads = ["store", "user", "last used", "results", "traces", "state"].map(String::from);
    let rows = Vec::from_iter([heads].into_iter().chain(stores.iter().map(row)));
    write!(out, "{}", tidelock_untrusted::aligned(&rows, usize::MAX))
}

fn row(store: &StoreReport) -> [String; 6] {
    let (entry, unknown) = (&store.entry, || "?".to_owned());
    let lost_runs = store.contents.map_or(0, |contents| contents.lost_runs);
    let state = [
        (entry.standing_orders > 0).then(|| "an order stands".to_owned()),
        (lost_runs > 0).then(|| format!("{lost_runs} runs are lost")),
        store.deleted_from_ms.map(|from_ms| format!("kept until {}", time(from_ms))),
    ];
    [
        Escaped::field(&entry.name).to_string(),
        Escaped::field(&entry.user).to_string(),
        store.last_used_ms().map_or_else(unknown, time),
        store.contents.map_or_else(unknown, |contents| contents.results.to_string()),
        store.contents.map_or_else(unknown, |contents| DecimalBytes(contents.bytes).to_string()),
        Vec::from_iter(state.into_iter().flatten()).join("; "),
    ]
}

fn time(unix_ms: u64) -> String {
    /// The end of the year 9999, beyond which RFC 3339 can't go.
    const LAST_MS: u64 = 253_402_300_799_000;
    let time = UNIX_EPOCH + Duration::from_millis(unix_ms.min(LAST_MS));
    humantime::format_rfc3339_seconds(time).to_string()
}

impl Delete {
    pub fn execute(self) -> Result<Exit> {
        let ((_, keepers), name) = (as_owner(&self.plan)?, &self.name);
        let address = StoreAddress { store: name.clone(), fleet: Some(self.plan.clone()) };
        let done = until_interrupted(async {
            let store = address.open().await?;
            let sweeps = store.sweeps_to_delete().await?;
            if sweeps.is_empty() {
                return Ok(format!("{name} has been deleted already"));
            }
            audit::delete(&keepers, store.name(), &sweeps, self.cancel)
                .await
                .map_err(unanswered)?;
            Ok(format!("{name} is deleted"))
        })?;
        conclude(Exit::Passed, done)
    }
}

impl Retention {
    pub fn execute(self) -> Result<Exit> {
        let is_change = self.off || self.delete_after.is_some();
        let keepers = if is_change { as_owner(&self.plan)?.1 } else { as_reader(&self.plan)? };
        let ledger: std::sync::Arc<dyn Ledger> = std::sync::Arc::new(keepers.clone());
        let fleet = until_interrupted(async {
            let fleet = ledger.catalog_of_fleet().await.map_err(unanswered)?;
            if !is_change {
                return Ok(fleet);
            }
            let wanted = self.successor_of(fleet.retentions().merged())?;
            let fleet = audit::retain(&keepers, &wanted).await.map_err(unanswered)?;
            let present = fleet.retentions().merged();
            if !present.keeps_all_of(&wanted) || !wanted.keeps_all_of(&present) {
                let problem = "somebody else has set the retention at the same time";
                return Err(bad_input(problem).help("look at it, and set it again"));
            }
            Ok(fleet)
        })?;
        let retention = fleet.retentions().merged();
        let Some(after) = retention.delete_after else {
            return conclude(Exit::Passed, "no store is deleted unasked");
        };
        let after = match after.as_nanos() % DAY.as_nanos() {
            0 => format!("{}d", after.as_secs() / DAY.as_secs()),
            _ => humantime::format_duration(after).to_string(),
        };
        let mut text =
            format!("a store is deleted once it has had no order and no result for {after}");
        if !retention.kept.is_empty() {
            text += &format!(
                ", unless its name matches {}",
                Escaped::field(retention.kept.join(" or "))
            );
        }
        if let Some(suspension) = suspension_of(&fleet) {
            text = format!("{suspension}. It was: {text}");
        }
        conclude(Exit::Passed, text)
    }

    fn successor_of(&self, present: Setting) -> Result<Setting> {
        if let Some(unknown) = self.unkeep.iter().find(|pattern| !present.kept.contains(pattern)) {
            return Err(bad_input(format_args!("the retention has no pattern {unknown:?}")));
        }
        for pattern in &self.keep {
            audit::pattern_of(pattern).map_err(bad_input)?;
        }
        let mut kept = self.keep.clone();
        for pattern in present.kept.iter().filter(|pattern| !self.unkeep.contains(pattern)) {
            if let (Err(problem), false) = (audit::pattern_of(pattern), self.off) {
                let help = "drop it with --unkeep, and give what you meant with --keep";
                return Err(bad_input(format_args!("the earlier pattern {problem}")).help(help));
            }
            kept.push(pattern.clone());
        }
        let (version, delete_after) = (present.version + 1, self.delete_after);
        Ok(Setting { version, delete_after, kept, succession: None })
    }
}

/// Says that the retention of `fleet` is suspended, if it is, and why.
pub(super) fn suspension_of(fleet: &Catalog) -> Option<String> {
    let cause = audit::suspension(fleet)?;
    let cause = Escaped::field(&cause);
    Some(format!("the retention is suspended until `fleet retention` sets it again: {cause}"))
}
