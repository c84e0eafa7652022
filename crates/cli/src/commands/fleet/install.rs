//! Makes a machine's roles services of systemd, and upgrades them.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tidelock_fleet::{Client, Plan, Role, find_program};
use tokio::time::{Instant, sleep};

use super::bad_input;
use crate::error::{Error, Exit, Result};
use crate::output::{advise, conclude};
use crate::sweeping::until_interrupted;

/// The units name these two.
const BINARY: &str = "usr/local/bin/tidelock";
const PLANS: &str = "etc/tidelock";
const UNITS: &str = "etc/systemd/system";
/// A keeper reads its whole journal at its start.
const RETURN_PATIENCE: Duration = Duration::from_mins(10);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Install this Tidelock and a machine's plans, and start its roles with systemd; or upgrade them
#[derive(clap::Args)]
#[command(after_help = "\
It needs root, and a keeper needs etcd-server. It writes /usr/local/bin/tidelock, /etc/tidelock and a
unit for each role. A keeper that serves is restarted only while all the others do, and this returns
when it serves again. So run it on one keeper after the other to upgrade a fleet that is at work.

Examples:
  tidelock fleet install keeper-a.json shelf-s1.json
  tidelock fleet install worker-spot.json -- --drain 100s --allow-checkers")]
pub struct Install {
    /// From `fleet plan`: a keeper's, a shelf's and a worker's, one of each at most
    #[arg(required = true)]
    plans: Vec<PathBuf>,
    /// Install into this folder, as for an image of a machine, and start nothing
    #[arg(long, value_name = "DIR")]
    root: Option<PathBuf>,
    /// For `tidelock worker`
    #[arg(last = true, value_name = "OPTION")]
    worker_options: Vec<String>,
}

struct Service {
    plan: Plan,
    path: PathBuf,
    unit: String,
}

impl Install {
    pub fn execute(self) -> Result<Exit> {
        let services = self.services()?;
        let keeper = services
            .iter()
            .map(|service| &service.plan)
            .find(|plan| plan.member.role == Role::Keeper);
        let keeper = keeper.filter(|_| self.root.is_none());
        find_program("systemctl", "systemd").map_err(bad_input)?;
        let mut was_serving = false;
        if let Some(plan) = keeper {
            find_program("etcd", "etcd-server").map_err(bad_input)?;
            was_serving = until_interrupted(may_restart(plan))?;
        }

        let root = self.root.as_deref().unwrap_or(Path::new("/"));
        replace(&root.join(BINARY), &fs::read("/proc/self/exe")?, 0o755)?;
        for service in &services {
            let plan = root.join(PLANS).join(format!("{}.json", service.plan.member.role));
            replace(&plan, &fs::read(&service.path)?, 0o600)?;
            replace(&root.join(UNITS).join(service.name()), service.unit.as_bytes(), 0o644)?;
        }
        let names = Vec::from_iter(services.iter().map(Service::name));
        if let Some(root) = &self.root {
            systemctl(&[&format!("--root={}", root.display()), "enable"], &names)?;
            return conclude(Exit::Passed, format_args!("installed {}", names.join(", ")));
        }
        systemctl(&["daemon-reload"], &[])?;
        systemctl(&["enable"], &names)?;
        systemctl(&["restart"], &names)?;
        if let Some(plan) = keeper.filter(|_| was_serving) {
            until_interrupted(until_serving(plan))?;
        }
        conclude(Exit::Passed, format_args!("started {}", names.join(", ")))
    }

    fn services(&self) -> Result<Vec<Service>> {
        let mut services = Vec::<Service>::new();
        for path in &self.plans {
            let plan = Plan::read(path).map_err(bad_input)?;
            plan.require(&[Role::Keeper, Role::Shelf, Role::Worker]).map_err(bad_input)?;
            let role = plan.member.role;
            if services.iter().any(|other| other.plan.member.role == role) {
                return Err(bad_input(format_args!("give one {role}'s plan at most")));
            }
            let unit = match role {
                Role::Keeper => {
                    include_str!("../../../../../docs/deploy/tidelock-keeper.service").into()
                }
                Role::Shelf => {
                    include_str!("../../../../../docs/deploy/tidelock-shelf.service").into()
                }
                _ => self.worker_unit()?,
            };
            services.push(Service { plan, path: path.clone(), unit });
        }
        let has_worker = services.iter().any(|service| service.plan.member.role == Role::Worker);
        if !has_worker && !self.worker_options.is_empty() {
            return Err(bad_input(
                "the options after -- are for a worker, and no plan is a worker's",
            ));
        }
        Ok(services)
    }

    fn worker_unit(&self) -> Result<String> {
        const OWN_OPTIONS: [&str; 3] = ["--fleet=plan", "--cache=cache", "--metrics=0.0.0.0:9464"];
        // systemd gives other characters a meaning of its own.
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-=.:_/".contains(&byte);
        if let Some(option) =
            self.worker_options.iter().find(|option| !option.bytes().all(is_plain))
        {
            return Err(bad_input(format_args!(
                "write {option:?} with letters, digits and -=.:_/ alone"
            )));
        }
        let words = OWN_OPTIONS.into_iter().chain(self.worker_options.iter().map(String::as_str));
        let worker = clap::Command::new("tidelock worker").no_binary_name(true);
        if let Err(error) = <crate::commands::worker::Worker as clap::Args>::augment_args(worker)
            .try_get_matches_from(words)
        {
            let error = error.to_string();
            let cause = error.lines().next().unwrap_or_default().trim_start_matches("error: ");
            return Err(bad_input(format_args!("the worker would refuse its options: {cause}")));
        }
        let unit = include_str!("../../../../../docs/deploy/tidelock-worker.service");
        let options =
            String::from_iter(self.worker_options.iter().map(|option| format!(" {option}")));
        Ok(unit.replacen("tidelock worker", &format!("tidelock worker{options}"), 1))
    }
}

impl Service {
    fn name(&self) -> String {
        format!("tidelock-{}.service", self.plan.member.role)
    }
}

/// Returns the names of the keepers that don't serve.
async fn absent_keepers(plan: &Plan) -> Result<Vec<String>> {
    let mut keepers = Client::new(plan).map_err(bad_input)?.keepers().await;
    keepers.retain(|(_, status)| !status.as_ref().is_ok_and(|status| status.standing.is_serving()));
    Ok(keepers.into_iter().map(|(name, _)| name).collect())
}

/// Returns whether the plan's keeper serves. Fails if the fleet would stand still without it.
async fn may_restart(plan: &Plan) -> Result<bool> {
    let absent = absent_keepers(plan).await?;
    if absent.contains(&plan.member.name) {
        return Ok(false);
    }
    if let Some(other) = absent.first() {
        let problem =
            format!("keeper {other} doesn't serve, so {} must not restart now", plan.member);
        return Err(Error::new(Exit::NoResult, problem)
            .help("bring that one back first; nothing was changed"));
    }
    Ok(true)
}

async fn until_serving(plan: &Plan) -> Result<()> {
    advise(format_args!("waiting until {} serves again", plan.member));
    let give_up = Instant::now() + RETURN_PATIENCE;
    while absent_keepers(plan).await?.contains(&plan.member.name) {
        if Instant::now() > give_up {
            let help = "see `journalctl -u tidelock-keeper`, and restart no other keeper meanwhile";
            return Err(Error::new(
                Exit::NoResult,
                format_args!("{} doesn't serve yet", plan.member),
            )
            .help(help));
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// A process that runs the old file goes on with that, and a crash leaves the old file or the new.
fn replace(path: &Path, contents: &[u8], mode: u32) -> Result<()> {
    let folder = path.parent().expect("it is below the root");
    let write = || -> io::Result<()> {
        fs::create_dir_all(folder)?;
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(contents)?;
        draft.as_file().set_permissions(Permissions::from_mode(mode))?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        fs::File::open(folder)?.sync_all()
    };
    write().map_err(|error| {
        Error::new(Exit::NoResult, format_args!("can't write {}: {error}", path.display()))
            .help("it needs root")
    })
}

fn systemctl(words: &[&str], units: &[String]) -> Result<()> {
    let status = Command::new("systemctl").args(words).args(units).status()?;
    let failure = || {
        Error::new(
            Exit::NoResult,
            format_args!("`systemctl {}` ended with {status}", words.join(" ")),
        )
    };
    status.success().then_some(()).ok_or_else(failure)
}
