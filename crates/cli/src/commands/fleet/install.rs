//! Makes a machine's roles services of systemd, and upgrades them.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tidelock_fleet::keeper::{Standing, Status};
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
/// A unit's folder is this, a hyphen and its role.
const DATA: &str = "var/lib/tidelock";
/// By then a program that refuses its plan or its folder has ended.
const FIRST_LOOK: Duration = Duration::from_secs(1);
const START_PATIENCE: Duration = Duration::from_secs(30);
const CONNECT_TIME: Duration = Duration::from_secs(2);
/// A keeper reads its whole journal at its start.
const RETURN_PATIENCE: Duration = Duration::from_mins(10);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Install this Tidelock and a machine's plans, and start its roles with systemd; or upgrade them
#[derive(clap::Args)]
#[command(after_help = "\
It needs root, and a keeper needs etcd-server. It writes /usr/local/bin/tidelock, /etc/tidelock and a
unit for each role. A keeper that votes is restarted only while all the others do, and this returns
when it serves again. So run it on one keeper after the other to upgrade a fleet that is at work.
For a fleet with a bucket, the first install copies the AWS_ variables into /etc/tidelock/ROLE.env.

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
        find_program("systemctl", "systemd").map_err(bad_input)?;
        let (root, mut awaited) = (self.root.as_deref().unwrap_or(Path::new("/")), None);
        for service in &services {
            service.require_no_earlier_folder(root)?;
        }
        for service in services.iter().filter(|_| self.root.is_none()) {
            service.require_own_port()?;
            if service.plan.member.role == Role::Keeper {
                find_program("etcd", "etcd-server").map_err(bad_input)?;
                awaited = until_interrupted(may_restart(service))?.then_some(&service.plan);
            }
        }
        let variables = Result::<Vec<_>>::from_iter(services.iter().map(|it| it.variables(root)))?;

        replace(&root.join(BINARY), &fs::read("/proc/self/exe")?, 0o755)?;
        for (service, variables) in services.iter().zip(variables) {
            replace(&service.file(root, "json"), &fs::read(&service.path)?, 0o600)?;
            if let Some(variables) = variables {
                let path = service.file(root, "env");
                replace(&path, variables.as_bytes(), 0o600)?;
                advise(format_args!("the bucket's AWS_ variables are now in {}", path.display()));
            }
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
        until_interrupted(async {
            sleep(FIRST_LOOK).await;
            for service in &services {
                service.until_started().await?;
            }
            if let Some(plan) = awaited {
                until_serving(plan).await?;
            }
            Ok(())
        })?;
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

    /// Its plan, or its variables.
    fn file(&self, root: &Path, extension: &str) -> PathBuf {
        root.join(PLANS).join(format!("{}.{extension}", self.plan.member.role))
    }

    fn is_active(&self) -> bool {
        systemctl(&["is-active", "--quiet"], &[self.name()]).is_ok()
    }

    /// Returns `None` for a worker, which has no address.
    fn is_listening(&self) -> Option<bool> {
        let server = self.plan.own_server(self.plan.member.role).ok()?;
        let mut addresses = server.address.to_string().to_socket_addrs().into_iter().flatten();
        Some(addresses.any(|address| TcpStream::connect_timeout(&address, CONNECT_TIME).is_ok()))
    }

    /// Refuses to start a server on an empty folder while its data is where an earlier manual had it.
    fn require_no_earlier_folder(&self, root: &Path) -> Result<()> {
        let role = self.plan.member.role;
        let [earlier, own] = ['/', '-'].map(|it| root.join(format!("{DATA}{it}{role}")));
        let has_data = |folder: &Path| folder.read_dir().is_ok_and(|mut it| it.next().is_some());
        if role == Role::Worker || has_data(&own) || !has_data(&earlier) {
            return Ok(());
        }
        let (earlier, own) = (earlier.display(), own.display());
        let problem = format!("the {role}'s data is in {earlier}, and its unit would use {own}");
        let help = format!("stop the {role}, make its folder {own}, and install again");
        Err(bad_input(problem).help(help + "; nothing was changed"))
    }

    /// Refuses if a server that is not the unit's has the port. The unit could not start, and nothing would be upgraded.
    fn require_own_port(&self) -> Result<()> {
        if self.is_listening() != Some(true) || self.is_active() {
            return Ok(());
        }
        let (member, name) = (&self.plan.member, self.name());
        let problem = format!("the port of {member} is taken, and not by {name}");
        let help = format!(
            "stop that server, make its folder /{DATA}-{}, and install again; nothing was changed",
            member.role
        );
        Err(bad_input(problem).help(help))
    }

    /// Returns the bucket's variables as they are now, if the unit needs them and has none. An upgrade keeps the key
    /// that a unit has, wherever it has that from.
    fn variables(&self, root: &Path) -> Result<Option<String>> {
        let runs = || root == Path::new("/") && self.is_active();
        if self.plan.bucket.is_none() || self.file(root, "env").exists() || runs() {
            return Ok(None);
        }
        super::bucket_of(&self.plan)?;
        let mut lines = String::new();
        for (name, value) in std::env::vars_os().filter(|it| it.0.as_bytes().starts_with(b"AWS_")) {
            let (name, is_plain) =
                (name.display(), |byte: &u8| byte.is_ascii_graphic() && !b"\\\"'".contains(byte));
            if !value.as_bytes().iter().all(is_plain) {
                let path = self.file(root, "env");
                let help = format!("write the variables into {} yourself", path.display());
                return Err(bad_input(format_args!("{name} has a space or a quote")).help(help));
            }
            lines += &format!("{name}={}\n", value.display());
        }
        Ok(Some(lines))
    }

    async fn until_started(&self) -> Result<()> {
        let give_up = Instant::now() + START_PATIENCE;
        while !self.is_active() || self.is_listening() == Some(false) {
            if Instant::now() > give_up {
                let (name, role) = (self.name(), self.plan.member.role);
                return Err(Error::new(Exit::NoResult, format_args!("{name} doesn't run"))
                    .help(format_args!("see `journalctl -u tidelock-{role}`")));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

/// Returns the status of the plan's keeper if it answers, and the names of the others that don't serve.
async fn ask_keepers(plan: &Plan) -> Result<(Option<Status>, Vec<String>)> {
    let (mut own, mut absent) = (None, Vec::new());
    for (name, status) in Client::new(plan).map_err(bad_input)?.keepers().await {
        if name == plan.member.name {
            own = status.ok();
        } else if !status.is_ok_and(|status| status.standing.is_serving()) {
            absent.push(name);
        }
    }
    Ok((own, absent))
}

/// Returns whether the `keeper` can be expected to serve after its restart. Fails if it may have a vote, and the fleet
/// would stand still without that.
async fn may_restart(keeper: &Service) -> Result<bool> {
    let (plan, (own, absent)) = (&keeper.plan, ask_keepers(&keeper.plan).await?);
    let may_vote = match own {
        Some(own) => own.standing.is_serving() || own.standing == Standing::CutOff,
        None => keeper.is_listening() == Some(true),
    };
    if let (true, Some(other)) = (may_vote, absent.first()) {
        let problem =
            format!("keeper {other} doesn't serve, so {} must not restart now", plan.member);
        return Err(Error::new(Exit::NoResult, problem)
            .help("bring that one back first; nothing was changed"));
    }
    Ok(absent.is_empty() || absent.len() < plan.keepers.len() / 2)
}

async fn until_serving(plan: &Plan) -> Result<()> {
    advise(format_args!("waiting until {} serves again", plan.member));
    let give_up = Instant::now() + RETURN_PATIENCE;
    let is_back = |own: Status| {
        own.standing.is_serving() && own.version.as_deref() == Some(tidelock_runner::version())
    };
    while !ask_keepers(plan).await?.0.is_some_and(is_back) {
        if Instant::now() > give_up {
            let help = "see `journalctl -u tidelock-keeper`, and restart no other keeper meanwhile";
            let problem = format_args!("{} doesn't serve with this version yet", plan.member);
            return Err(Error::new(Exit::NoResult, problem).help(help));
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
