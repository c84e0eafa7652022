//! What `sweep` and `hunt` both need before they can submit a run: the store, and either a fleet or a
//! worker in this process.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidelock_runner::Options;
use tidelock_scenario::Scenario;
use tidelock_sweep::{
    ChildProcess, Choice, Inquiry, Placement, Policy, Proposal, Runner, Setup, Sweep, Workers,
    Workplace,
};

use super::{StoreAddress, WorkerOptions, default_cache};
use crate::error::{Error, Exit, Result};
use crate::forking::Forking;
use crate::output::advise;
use crate::{default_names, provenance};

#[derive(Clone, clap::Args)]
pub struct SessionOptions {
    /// A folder, s3://BUCKET/PREFIX, or with --fleet a name for the sweep [default: SCENARIO-COMMAND.store, or
    /// on a fleet USER/SCENARIO-COMMAND]
    #[arg(long, value_name = "DIR|s3://…|NAME", required_unless_present = "scenario")]
    store: Option<String>,
    #[arg(skip)]
    has_default_store: bool,
    /// Have this fleet's workers make the runs, and its shelves keep them
    #[arg(long, value_name = "FLEET.json")]
    fleet: Option<PathBuf>,
    /// Whose share of the fleet to use [default: the name in a user's own plan, or else $USER]
    #[arg(long, value_name = "NAME", requires = "fleet")]
    user: Option<String>,
    /// Free workers go to the orders with the highest priority, whoever's they are [default: 0]
    #[arg(long, value_name = "N", requires = "fleet", allow_negative_numbers = true)]
    priority: Option<i32>,
    /// Have the fleet drop the order if this command is ended or killed, as when a CI job is cancelled
    #[arg(long, requires = "fleet")]
    end_with_submitter: bool,
    #[command(flatten)]
    pub worker: WorkerOptions,
    #[command(flatten)]
    pub forking: Forking,
    // Halves a seed of Java, Erlang or Node.js. Off because it can't be made sound, so a pass is no result.
    // Turn it on if you want only the seeds that fail. See journal/screening.md.
    /// Only find the failing seeds, at the least cost. Exact runs confirm those and a sample, and a pass leaves no trace or digest
    #[arg(long)]
    pub screen: bool,
    /// How many of the seeds to run twice, to see that the digests match. Unless it is 0, the first seed and
    /// the first failure are among them
    #[arg(long, value_name = "PERCENT", default_value_t = 1.0, value_parser = percent)]
    pub rerun_percent: f64,
    /// Store packets' payloads, not only their hashes
    #[arg(long)]
    payloads: bool,
    // Lets a repair or a hunt go on that needs files which only others' seeds have read. Off
    // because a store's writer could have your files uploaded. Turn it on if you trust all who can
    // write there. See journal/bugs/layer-names-seed.md.
    /// Show your files even to runs that only the store asks for, and upload what they read
    #[arg(long, requires = "scenario")]
    allow_files: bool,
}

fn percent(text: &str) -> std::result::Result<f64, &'static str> {
    let number = text.trim_end_matches('%').parse().ok();
    number.filter(|number| (0.0..=100.0).contains(number)).ok_or("write a number from 0 to 100")
}

/// An open store, for the length of one command.
pub struct Session<'a> {
    pub sweep: Sweep,
    /// `None` if the runs are made here.
    fleet: Option<Remote>,
    worker: WorkerOptions,
    proposal: Option<&'a Proposal>,
    cache: PathBuf,
}

#[derive(Clone)]
struct Remote {
    keepers: Arc<dyn Inquiry>,
    placement: Placement,
}

impl SessionOptions {
    /// Names the store after the `scenario` and the `kind` of sweep, unless the user has named it.
    pub fn default_store(&mut self, scenario: &Path, kind: &str) -> Result<()> {
        if self.store.is_none() {
            let remote = self.fleet.as_deref().map(|plan| self.remote(plan)).transpose()?;
            let user = remote.map(|remote| remote.placement.user);
            self.store = Some(default_names::store(scenario, kind, user.as_deref()));
            self.has_default_store = true;
        }
        Ok(())
    }

    /// What every command's order begins with.
    pub fn policy(&self) -> Policy {
        let (screens, rerun_percent) = (self.screen, self.rerun_percent);
        Policy { keeps_passing: !screens, screens, rerun_percent, ..Policy::default() }
    }

    pub fn store(&self) -> &str {
        self.store.as_deref().expect("a command has --store, or a scenario for its default")
    }

    /// The same options for the store with this `name` below their own.
    pub fn below(&self, name: &str) -> Result<Self> {
        if self.has_default_store && self.fleet.is_none() {
            default_names::folder_of_stores(self.store().as_ref())?;
        }
        let store = Some(format!("{}/{name}", self.store().trim_end_matches('/')));
        Ok(Self { store, has_default_store: false, ..self.clone() })
    }

    pub fn address(&self) -> StoreAddress {
        StoreAddress { store: self.store().into(), fleet: self.fleet.clone() }
    }

    pub fn propose(&self, scenario: Scenario, choice: Choice) -> Result<Proposal> {
        // A run's process is told the path in JSON.
        if scenario.absolute_path().to_str().is_none() {
            let error = Error::new(Exit::BadInput, "the scenario's name is not UTF-8");
            return Err(error.help("rename the file"));
        }
        if self.fleet.is_none() {
            Sweep::make_way_for_store(self.store())?;
        }
        if self.has_default_store {
            advise(format_args!("the store is {}", self.store()));
        }
        let workers = Some(self.worker.jobs().min(scenario.host_count()).max(1));
        let options = Options { workers, pack_mode: self.worker.pack_mode(), ..Options::default() };
        let scenario = self.forking.apply_to_seeds(scenario, options)?;
        Ok(Proposal::new(scenario, choice.widened(self.allow_files), self.payloads)?)
    }

    /// Starts or joins the proposed sweep. With no proposal, opens the sweep that the store holds.
    /// A command that `repairs` first makes the store's journal whole.
    pub async fn open<'a>(
        &self,
        proposal: Option<&'a Proposal>,
        repairs: bool,
    ) -> Result<Session<'a>> {
        let address = self.address();
        let fleet = self.fleet.as_deref().map(|plan| self.remote(plan)).transpose()?;
        let store =
            if proposal.is_some() { address.create().await? } else { address.open().await? };
        if repairs {
            store.repair_journal(proposal.map(Proposal::definition)).await?;
        }
        let sweep = match proposal {
            Some(proposal) => {
                proposal.sweep_in(&store).await.inspect(provenance::note_own_sweep)?
            }
            None => Sweep::open(&store).await?,
        };
        // With a proposal, the store's checkers are those of a scenario that the user has named.
        let mut worker = self.worker;
        worker.checkers.allow_checkers |= proposal.is_some();
        if fleet.is_none() || repairs {
            worker.checkers.admit(&sweep.definition.text)?;
        }
        let cache = match (sweep.local_cache()?, proposal) {
            (Some(cache), _) => cache,
            (None, Some(_)) => default_cache()?,
            (None, None) => sweep.own_part_of(&default_cache()?),
        };
        Ok(Session { sweep, fleet, worker, proposal, cache })
    }
}

impl Session<'_> {
    pub fn setup(&self) -> Setup<'_> {
        Setup {
            workplace: Workplace::new(self.worker.parallelism()),
            pack_mode: self.worker.pack_mode(),
            cache: &self.cache,
            simulator: Box::new(ChildProcess::new(self.worker.checkers.allow_checkers)),
            proposal: self.proposal,
            has_peers: false,
        }
    }

    pub async fn runner(&self) -> Result<Runner> {
        Ok(Runner::new(&self.sweep, self.setup()).await?)
    }

    pub async fn workers(&self) -> Result<Workers> {
        Ok(match self.fleet.clone() {
            Some(Remote { keepers, placement }) => Workers::Fleet { keepers, placement },
            None => Workers::Here(self.runner().await?.into()),
        })
    }
}

impl SessionOptions {
    #[cfg(feature = "fleet")]
    fn remote(&self, plan: &Path) -> Result<Remote> {
        use tidelock_fleet::{Client, Plan, Role, jobs};

        use crate::commands::fleet::bad_input;

        let plan = Plan::read(plan).map_err(bad_input)?;
        plan.require(&[Role::Owner]).map_err(bad_input)?;
        let own_name = plan.member.personal_name().map(String::from);
        let user = self.user.clone().or(own_name).or(std::env::var("USER").ok());
        let user = user.unwrap_or("nobody".into());
        plan.member.may_order_for(&user).map_err(bad_input)?;
        let keepers = Arc::new(jobs::Keepers(Client::new(&plan).map_err(bad_input)?));
        let (priority, ends_with_submitter) = (self.priority.unwrap_or(0), self.end_with_submitter);
        Ok(Remote { keepers, placement: Placement { user, priority, ends_with_submitter } })
    }

    #[cfg(not(feature = "fleet"))]
    fn remote(&self, _plan: &Path) -> Result<Remote> {
        Err(super::address::without_fleet())
    }
}
