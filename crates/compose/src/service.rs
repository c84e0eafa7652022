//! One service as a host with one process: its command, environment, user and life cycle.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use serde_json::{Value, json};
use tidelock_scenario::escape_placeholders;

use crate::container::in_scenario;
use crate::images::{Image, Wanted};
use crate::mounts::Mounts;
use crate::omissions::Omissions;
use crate::project::{Project, Services};
use crate::tree::{self, Keys, Take};
use crate::{Error, Result};

/// Docker's default for both the interval and the timeout of a health check.
const DEFAULT_HEALTH_NS: u64 = 30_000_000_000;
const DEFAULT_RETRIES: u32 = 3;
/// Docker's delay doubles from 100 ms to a minute. Ours is constant.
const RESTART_DELAY: &str = "1s";

/// What the services are to each other.
#[derive(Default)]
pub struct Roles {
    all: BTreeSet<String>,
    /// Some service waits for these to complete.
    steps: BTreeSet<String>,
    with_health_check: BTreeSet<String>,
    /// Some service waits for these to be healthy, and so fails if they turn out unhealthy first.
    awaited: BTreeSet<String>,
    without_replicas: BTreeSet<String>,
    /// The other names that `links` give to each service.
    linked_as: BTreeMap<String, Vec<String>>,
}

impl Roles {
    pub fn has_replicas(&self, service: &str) -> bool {
        !self.without_replicas.contains(service)
    }

    pub fn of(
        services: &Services,
        images: &BTreeMap<String, Rc<Image>>,
        scales: &BTreeMap<String, u32>,
    ) -> Result<Self> {
        let mut roles = Self { all: services.keys().cloned().collect(), ..Self::default() };
        for (name, service) in services {
            let dependencies = service["depends_on"].as_object().into_iter().flatten();
            for (other, dependency) in dependencies {
                match dependency["condition"].as_str() {
                    Some("service_completed_successfully") => _ = roles.steps.insert(other.clone()),
                    Some("service_healthy") if dependency["required"] != "false" => {
                        _ = roles.awaited.insert(other.clone())
                    }
                    _ => {}
                }
            }
            let mut service = service.clone();
            let mut deploy = service.take_mapping("deploy")?;
            if replicas(&mut service, &mut deploy, scales.get(name).copied())? == Some(0) {
                roles.without_replicas.insert(name.clone());
            }
            if health_command(&mut service.take_mapping("healthcheck")?, &images[name])?.is_some() {
                roles.with_health_check.insert(name.clone());
            }
            for (other, alias) in
                service.take_texts("links")?.iter().filter_map(|it| it.split_once(':'))
            {
                roles.linked_as.entry(other.into()).or_default().push(alias.into());
            }
        }
        Ok(roles)
    }
}

pub fn image_of(project: &Project, service: &str, keys: &mut Keys) -> Result<Wanted> {
    let is_built = keys.contains_key("build");
    let names = match keys.take_text("image")? {
        Some(name) => vec![name],
        // Compose names what it builds after the project, with `_` before version 2.
        None if is_built => {
            ["-", "_"].map(|sign| format!("{}{sign}{service}", project.name)).into()
        }
        None => return Err(Error::new(format!("service `{service}` has no `image`"))),
    };
    let may_hold_secret = project.users_values.iter().any(|value| names[0].contains(value));
    Ok(Wanted { user: service.into(), names, is_built, may_hold_secret })
}

/// As a scenario writes them.
struct Restart {
    policy: Option<&'static str>,
    delay: String,
    retries: Option<u32>,
}

pub struct Translator<'a> {
    pub name: &'a str,
    /// Those of the service's keys that have not been translated yet.
    pub keys: Keys,
    pub image: &'a Image,
    pub project: &'a Project,
    pub omissions: &'a mut Omissions,
}

impl Translator<'_> {
    pub fn translate(mut self, roles: &Roles, scale: Option<u32>) -> Result<Value> {
        let linked = roles.linked_as.get(self.name).map_or(&[][..], Vec::as_slice);
        let mut host = self.identity_on_network(linked)?;
        let hostname = host["hostname"].as_str().unwrap_or("{name}").to_owned();
        let mut deploy = self.keys.take_mapping("deploy")?;
        let user = self.take_unless_empty("user")?.or(self.image.config.user.clone());
        let added_groups = self.keys.take_texts("group_add")?;
        let identity = self.image.accounts.identify(&user.unwrap_or_default(), &added_groups)?;

        let directory = self.image.working_directory(self.take_unless_empty("working_dir")?);
        let Mounts { mut files, mut read_only, nocopy } = self.files()?;
        read_only.extend((self.keys.take_flag("read_only")? == Some(true)).then(|| "/".into()));
        let is_bound = |(path, file): (&String, &Value)| {
            file["bind"].is_string() && std::path::Path::new(&directory).starts_with(path)
        };
        if directory != "/" && !files.iter().any(is_bound) {
            files.entry(&directory).or_insert(self.image.directory(&directory));
        }
        files.extend(
            self.hosts_file(&hostname)?.map(|it| ("/etc/hosts".into(), json!({ "text": it }))),
        );
        if let Some(text) = self.own_resolver_file()? {
            files.entry("/etc/resolv.conf").or_insert(json!({ "text": text }));
        }

        host["count"] =
            json!(replicas(&mut self.keys, &mut deploy, scale)?.filter(|&count| count != 1));
        host["image"] = json!(self.image.location);
        // The image has written much of the command and the environment.
        host["bind_named"] = json!(false);
        host["user"] = json!(format!("{}:{}", identity.uid, identity.gid));
        host["sysctls"] = self.sysctls()?.into();
        host["groups"] = json!(identity.groups);
        host["environment"] = json!(self.environment(&identity.home, hostname)?);
        host["files"] =
            files.into_iter().map(|(path, file)| (escape_placeholders(&path), file)).collect();
        let mut process = self.process(roles, &mut deploy, &directory)?;
        process["container"]["read_only"] =
            read_only.iter().map(|path| escape_placeholders(path)).collect();
        process["container"]["nocopy"] =
            nocopy.iter().map(|path| escape_placeholders(path)).collect();
        self.add_settings(&mut process["container"], &mut deploy, identity.uid)?;
        host["processes"] = json!([process]);
        self.omissions.leftovers_below(self.name, "deploy.", &deploy);
        self.omissions.leftovers(self.name, &self.keys);
        Ok(host)
    }

    /// An empty value, as from `${USER:-}`, leaves the image's in place.
    pub fn take_unless_empty(&mut self, key: &str) -> Result<Option<String>> {
        Ok(self.keys.take_text(key)?.filter(|text| !text.is_empty()))
    }

    pub fn omit(&mut self, key: &str, reason: impl Into<String>) {
        self.omissions.add(self.name, key, reason);
    }

    /// `hostname` may be a placeholder.
    fn environment(&mut self, home: &str, hostname: String) -> Result<BTreeMap<String, String>> {
        let defaults = self.image.environment(home).into_iter();
        let mut all = BTreeMap::from([("HOSTNAME".into(), hostname)]);
        all.extend(defaults.map(|(name, value)| (name, escape_placeholders(&value))));
        let of_files = tree::mapping(self.keys.take("env_file")[0]["values"].clone())?;
        for (name, value) in of_files.into_iter().chain(self.keys.take_mapping("environment")?) {
            let value = match value {
                Value::Null => None,
                value => Some(tree::text(value).map_err(|error| error.within(&name))?),
            };
            match value {
                Some(value) => all.insert(name, escape_placeholders(&value)),
                None => all.remove(&name),
            };
        }
        Ok(all)
    }

    fn process(&mut self, roles: &Roles, deploy: &mut Keys, directory: &str) -> Result<Value> {
        let mut words = in_scenario(self.command()?, directory).into_iter();
        let path =
            words.next().ok_or_else(|| Error::new("neither it nor its image has a command"))?;
        let is_step = roles.steps.contains(self.name);
        let ready = self.health_check(roles)?;
        let Restart { policy: restart, delay, retries } = self.restart_policy(deploy)?;
        if is_step && (ready.is_some() || restart == Some("always")) {
            let reason =
                "it is waited for to complete, so it isn't probed, or restarted after that";
            self.omit(if ready.is_some() { "healthcheck" } else { "restart" }, reason);
        }
        // Compose doesn't say which services end by themselves. One that others connect to doesn't.
        let is_server = ready.is_some()
            || ["ports", "expose"]
                .iter()
                .any(|it| self.keys.get(*it).is_some_and(|it| it.get(0).is_some()));
        let may_exit = !is_step && !is_server && restart != Some("always");
        Ok(json!({
            "path": path,
            "args": Vec::from_iter(words),
            "working_directory": escape_placeholders(directory),
            "after": self.dependencies(roles)?,
            "ready": (ready.is_some() && !is_step).then(|| json!({ "probes": true })),
            "container": { "probes": Vec::from_iter(ready.filter(|_| !is_step)), "retries": retries },
            "restart": restart.map(|policy| if is_step { "on_failure" } else { policy }),
            "restart_delay": restart.map(|_| delay),
            "expected_final_state": (!is_step).then_some("running"),
            "may_exit": may_exit.then_some(true),
        }))
    }

    /// An `entrypoint` of the service's own also takes away the image's command.
    fn command(&mut self) -> Result<Vec<String>> {
        let (entrypoint, command) = (self.take_words("entrypoint")?, self.take_words("command")?);
        Ok(self.image.command(entrypoint, command))
    }

    fn take_words(&mut self, key: &str) -> Result<Option<Vec<String>>> {
        let written = self.keys.take(key);
        self.words(key, written)
    }

    pub fn words(&mut self, key: &str, written: Value) -> Result<Option<Vec<String>>> {
        match written {
            Value::Null => Ok(None),
            Value::String(text) => {
                if let Some(sign) = disputed_sign(&text) {
                    let reason = format!(
                        "its `{sign}` is passed on, which Compose 2 doesn't do; write a list of words"
                    );
                    self.omit(key, reason);
                }
                let words = split_words(&text);
                words.map(Some).ok_or_else(|| Error::new(format!("{key}: a quote is left open")))
            }
            list => Keys::from_iter([(key.into(), list)]).take_texts(key).map(Some),
        }
    }

    fn health_check(&mut self, roles: &Roles) -> Result<Option<Value>> {
        let mut check = self.keys.take_mapping("healthcheck")?;
        let Some(command) = health_command(&mut check, self.image)? else { return Ok(None) };
        let inherited = self.image.config.healthcheck.clone().unwrap_or_default();
        let mut time = |key, of_image: u64| -> Result<Option<u64>> {
            let own = check.take_text(key)?.map(|it| duration_ns(&it)).transpose()?;
            Ok(own.into_iter().chain([of_image]).find(|&nanos| nanos > 0))
        };
        let mut probe = json!({
            "type": "health",
            "run": Vec::from_iter(command.iter().map(|word| escape_placeholders(word))),
            "delay": time("start_period", inherited.start_period)?.map(duration_text),
            "first_every": time("start_interval", inherited.start_interval)?.map(duration_text),
            "every": duration_text(time("interval", inherited.interval)?.unwrap_or(DEFAULT_HEALTH_NS)),
            "timeout": duration_text(time("timeout", inherited.timeout)?.unwrap_or(DEFAULT_HEALTH_NS)),
        });
        let mut retries = check.take_number("retries")?.into_iter().chain([inherited.retries]);
        let retries = retries.find(|&count| count > 0).unwrap_or(DEFAULT_RETRIES);
        probe["failures"] =
            json!(if roles.awaited.contains(self.name) { retries } else { u32::MAX });
        self.omissions.leftovers_below(self.name, "healthcheck.", &check);
        Ok(Some(probe))
    }

    fn restart_policy(&mut self, deploy: &mut Keys) -> Result<Restart> {
        let mut of_deploy = deploy.take_mapping("restart_policy")?;
        let default = (!of_deploy.is_empty()).then(|| "any".to_owned());
        let written = self.keys.take_text("restart")?;
        let written = of_deploy.take_text("condition")?.or(default).or(written).unwrap_or_default();
        let delay = of_deploy.take_text("delay")?.map(|it| duration_ns(&it)).transpose()?;
        let attempts = of_deploy.take_number("max_attempts")?;
        self.omissions.leftovers_below(self.name, "deploy.restart_policy.", &of_deploy);
        let (kind, tries) = written.split_once(':').unwrap_or((&written, ""));
        let policy = match kind {
            "" | "no" | "none" | "false" => None,
            "always" | "unless-stopped" | "any" => Some("always"),
            "on-failure" => Some("on_failure"),
            other => return Err(Error::new(format!("`{other}` is no restart policy"))),
        };
        let retries = tries
            .parse()
            .ok()
            .or(attempts)
            .filter(|&count| count > 0 && policy == Some("on_failure"));
        Ok(Restart { policy, delay: delay.map_or(RESTART_DELAY.into(), duration_text), retries })
    }

    fn dependencies(&mut self, roles: &Roles) -> Result<Vec<String>> {
        let mut dependencies = self.keys.take_mapping("depends_on")?;
        for link in self.keys.take_texts("links")? {
            dependencies.entry(link.split(':').next().unwrap_or(&link)).or_insert(Value::Null);
        }
        let mut after = Vec::new();
        for (other, keys) in dependencies {
            let mut keys = tree::mapping(keys)?;
            let (is_required, condition) =
                (keys.take_flag("required")?, keys.take_text("condition")?);
            self.omissions.leftovers_below(self.name, "depends_on.", &keys);
            let refuse =
                |why: &str| Err(Error::new(format!("it depends on `{other}`, which {why}")));
            let is_ready_later =
                roles.steps.contains(&other) || roles.with_health_check.contains(&other);
            match condition.as_deref().unwrap_or("service_started") {
                _ if !roles.all.contains(&other) && is_required == Some(false) => {}
                _ if !roles.all.contains(&other) => {
                    return refuse("is no service, or is in a profile that wasn't chosen");
                }
                "service_healthy" if !roles.with_health_check.contains(&other) => {
                    return refuse("has no health check, and so can't become healthy");
                }
                _ if roles.without_replicas.contains(&other) => {}
                "service_started" if is_ready_later => after.push(format!("{other}:started")),
                "service_started" | "service_healthy" | "service_completed_successfully" => {
                    after.push(other);
                }
                unknown => return refuse(&format!("can't meet the unknown condition `{unknown}`")),
            }
        }
        Ok(after)
    }
}

fn replicas(service: &mut Keys, deploy: &mut Keys, scale: Option<u32>) -> Result<Option<u32>> {
    // On one machine, a global service has one replica too.
    deploy.remove("mode");
    let written = service.take_text("scale")?.or(deploy.take_text("replicas")?);
    let parse =
        |text: String| text.parse().map_err(|_| Error::new(format!("`{text}` is no count")));
    Ok(scale.or(written.map(parse).transpose()?))
}

/// The service's own health check, or else its image's, unless it is disabled.
fn health_command(check: &mut Keys, image: &Image) -> Result<Option<Vec<String>>> {
    let is_disabled = check.take_flag("disable")? == Some(true);
    let is_script = check.get("test").is_some_and(Value::is_string);
    let mut test = check.take_texts("test")?;
    if is_script {
        test.insert(0, "CMD-SHELL".into());
    } else if let (true, Some(inherited)) = (test.is_empty(), &image.config.healthcheck) {
        test = inherited.test.clone().unwrap_or_default();
    }
    let shell = image.config.shell.clone().unwrap_or(vec!["/bin/sh".into(), "-c".into()]);
    match test.split_first().map(|(kind, words)| (kind.as_str(), words)) {
        _ if is_disabled => Ok(None),
        None | Some(("NONE", _)) => Ok(None),
        Some(("CMD", words @ [_, ..])) => Ok(Some(words.into())),
        Some(("CMD-SHELL", words @ [_, ..])) => Ok(Some([&shell, words].concat())),
        Some(_) => Err(Error::new("a health check's `test` begins with CMD, CMD-SHELL or NONE")),
    }
}

/// As a shell splits words, but Compose knows no comments.
fn split_words(text: &str) -> Option<Vec<String>> {
    let words = shlex::split(&text.replace('#', "\0"))?;
    Some(words.iter().map(|word| word.replace('\0', "#")).collect())
}

/// The first sign that Compose's versions take differently. The second ends a command at a shell's
/// operator, and drops every backslash between double quotes.
fn disputed_sign(text: &str) -> Option<char> {
    let (mut signs, mut quote) = (text.chars(), None);
    while let Some(sign) = signs.next() {
        match (quote, sign) {
            (None, ';' | '&' | '|' | '<' | '>') => return Some(sign),
            (None, '\'' | '"') => quote = Some(sign),
            (None, '\\') => _ = signs.next(),
            (Some('"'), '\\') if !signs.next().is_some_and(|it| "\"\\$`".contains(it)) => {
                return Some(sign);
            }
            (Some(open), _) if open == sign => quote = None,
            _ => {}
        }
    }
    None
}

const UNITS_NS: [(&str, u64); 8] = [
    ("w", 7 * 86_400_000_000_000),
    ("d", 86_400_000_000_000),
    ("h", 3_600_000_000_000),
    ("m", 60_000_000_000),
    ("s", 1_000_000_000),
    ("ms", 1_000_000),
    ("us", 1_000),
    ("ns", 1),
];

/// A duration as Go writes it: `1m30s`.
fn duration_ns(text: &str) -> Result<u64> {
    let is_digit = |letter: char| letter.is_ascii_digit() || letter == '.';
    let (mut nanos, mut rest) = (0.0, if text == "0" { "" } else { text });
    while !rest.is_empty() {
        let (number, tail) = rest.split_at(rest.find(|it| !is_digit(it)).unwrap_or(rest.len()));
        let unit;
        (unit, rest) = tail.split_at(tail.find(is_digit).unwrap_or(tail.len()));
        match (number.parse::<f64>(), UNITS_NS.iter().find(|known| known.0 == unit)) {
            (Ok(number), Some(unit)) => nanos += number * unit.1 as f64,
            _ => {
                return Err(Error::new(format!(
                    "`{text}` is no duration; write one such as 1m30s"
                )));
            }
        }
    }
    Ok(nanos.round() as u64)
}

fn duration_text(nanos: u64) -> String {
    let whole = UNITS_NS[4..].iter().find(|unit| nanos.is_multiple_of(unit.1));
    whole.map(|(name, unit_ns)| format!("{}{name}", nanos / unit_ns)).unwrap_or_default()
}

#[test]
fn durations_are_gos() {
    let convert = |text| duration_ns(text).map(duration_text).ok();
    assert_eq!(["1m30s", "1.5s", "0"].map(|it| convert(it).unwrap()), ["90s", "1500ms", "0s"]);
    assert_eq!(["10", "s", "1 s"].map(convert), [None, None, None]);
}
