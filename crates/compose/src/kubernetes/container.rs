//! One container as a process: its command, its user, its probes and its hook.

use std::collections::BTreeMap;
use std::iter::zip;
use std::path::Path;

use serde_json::{Value, json};
use tidelock_scenario::Signal;

use super::environment::{
    self, Variables, expand_all, fill_in, size_of_quantity, spell, spell_all, thousandths,
};
use super::objects::Stage;
use super::volumes::Mounted;
use super::workload::{Container, Role, Workload};
use super::{Cluster, Report, volumes};
use crate::accounts::Identity;
use crate::container::in_scenario;
use crate::images::Image;
use crate::omissions::NO_PROFILES;
use crate::privileges::{Runtime, capabilities};
use crate::settings::CPU_PERIOD_US;
use crate::tree::{Keys, Take};
use crate::{Error, Result};

/// The kubelet makes the first restart as soon as it has noticed the end, and only then backs off.
const RESTART_DELAY: &str = "1s";
/// The Job controller's first delay, which it doubles.
const JOBS_BACK_OFF: &str = "10s";
/// Helm looks this often whether all is ready, and no test is made sooner.
const TIME_TO_NOTICE: &str = "2s";
const READ_ONLY_ROOT: &str = "readOnlyRootFilesystem";
/// These keys of a container's `securityContext` become keys of its `container`.
const IN_SETTINGS: [&str; 4] =
    [READ_ONLY_ROOT, "capabilities", "privileged", "allowPrivilegeEscalation"];
/// These keys of a pod's `securityContext` are the defaults of its containers'.
pub const INHERITED: [&str; 3] = ["runAsUser", "runAsGroup", "runAsNonRoot"];

pub struct Translated {
    pub process: Value,
    pub groups: Vec<u32>,
}

pub(super) struct Translator<'a, 'r> {
    pub container: &'a Container,
    /// Those of the container's keys that have not been translated yet.
    pub keys: Keys,
    pub image: &'a Image,
    directory: String,
    /// The mounts whose files a scenario can't find at these paths before it runs.
    late_paths: Vec<&'a str>,
    variables: Variables,
    pub report: &'a mut Report<'r>,
}

/// A profile of the user's own may forbid any call. `context` is what is left of the `securityContext` of `owner`.
pub fn refuse_profile(owner: &str, context: &mut Keys, report: &mut Report<'_>) {
    for key in ["seccompProfile", "appArmorProfile"] {
        if context.get(key).is_some_and(|profile| profile["type"] == "Localhost") {
            report.refuse(&format!("{owner}/{key}"), NO_PROFILES);
        }
    }
    context.retain(|key, profile| key != "seccompProfile" || profile["type"] == "Localhost");
}

/// As the kubelet's `verifyRunAsNonRoot`, which looks no name up. `user` is `USER[:GROUP]`.
fn require_non_root(user: &str) -> Result<()> {
    let user = user.split(':').next().unwrap_or_default();
    let problem = match user.parse::<i32>() {
        Ok(1..) => return Ok(()),
        Err(_) if !matches!(user, "" | "root") => {
            format!("its image's user `{user}` is no number, so no kubelet would start it")
        }
        _ => "would run as root".into(),
    };
    Err(Error::new(format!("it has `runAsNonRoot`, but {problem}")).help("give it a `runAsUser`"))
}

impl Container {
    /// Returns the number of a port that is given by its name or its number.
    pub fn port(&self, port: &str, protocol: &str) -> Option<u32> {
        port.parse().ok().or_else(|| {
            let named = self.keys.get("ports")?.as_array()?.iter().find(|entry| {
                let own = entry["protocol"].as_str().unwrap_or("tcp");
                entry["name"] == port && own.eq_ignore_ascii_case(protocol)
            })?;
            named["containerPort"].as_str()?.parse().ok()
        })
    }

    pub fn translate(
        &self,
        (image, mounted): (&Image, &Mounted),
        workload: &Workload,
        cluster: &Cluster,
        report: &mut Report<'_>,
    ) -> Result<Translated> {
        let mut keys = self.keys.clone();
        // Mounts and ports are read for the whole pod, and the importer has found the image.
        keys.retain(|key, _| !["volumeMounts", "ports", "imagePullPolicy"].contains(&&**key));
        if !keys.take_mappings("volumeDevices")?.is_empty() {
            report.refuse(
                &format!("{}/volumeDevices", self.title),
                "a host has no raw block devices",
            );
        }
        let variables = environment::variables(&mut keys, self, workload, cluster)?;
        let directory =
            image.working_directory(keys.take_text("workingDir")?.filter(|path| !path.is_empty()));
        let mut late_paths = volumes::written_paths(self, workload);
        late_paths.extend(mounted.elsewhere.keys().map(String::as_str));
        Translator { late_paths, container: self, keys, image, directory, variables, report }
            .translate(workload, mounted)
    }
}

impl Translator<'_, '_> {
    fn translate(mut self, workload: &Workload, mounted: &Mounted) -> Result<Translated> {
        let identity = self.identity(workload)?;
        let mut environment = self.image.environment(&identity.home);
        environment.insert("HOSTNAME".into(), workload.hostname.clone());
        environment.extend(self.variables.clone());
        let spelt = environment.into_iter().map(|(name, value)| Ok((name, spell(&value)?)));
        let (entrypoint, arguments) = (self.take_words("command")?, self.take_words("args")?);
        let words = self.spelt(self.image.command(entrypoint, arguments))?;
        let missing = || Error::new("neither it nor its image has a command");
        let (path, arguments) = words.split_first().ok_or_else(missing)?;
        let mut process = json!({
            "path": path,
            "args": arguments,
            "environment": spelt.collect::<Result<Variables>>()?,
            "user": format!("{}:{}", identity.uid, identity.gid),
            "working_directory": spell(&self.directory)?,
        });
        let probes = self.probes()?;
        let restart = match self.container.role {
            Role::Main => workload.restart,
            Role::Sidecar => Some("always"),
            Role::Init | Role::InitApart => workload.restart.and(Some("on_failure")),
        };
        process["restart"] = json!(restart);
        process["restart_delay"] = json!(
            restart.and(Some(self.retries(workload).map_or(RESTART_DELAY, |_| JOBS_BACK_OFF)))
        );
        if restart == Some("always") {
            process["expected_final_state"] = json!("running");
            let has_sign = probes.iter().any(|probe| probe["type"] != "liveness");
            process["ready"] = json!(has_sign.then(|| json!({ "probes": true })));
        } else if self.container.role == Role::Init && !workload.is_finite() {
            process["runs"] = json!("at_each_boot");
        }
        process["container"] = self.settings(workload, probes, mounted)?;
        self.report.omissions.used_leftovers(&self.container.title, "", self.keys);
        Ok(Translated { process, groups: identity.groups })
    }

    fn retries(&self, workload: &Workload) -> Option<u32> {
        workload.retries.filter(|_| self.container.role != Role::Sidecar)
    }

    /// Returns the process's `container`.
    fn settings(
        &self,
        workload: &Workload,
        probes: Vec<Value>,
        mounted: &Mounted,
    ) -> Result<Value> {
        let mut context = self.container.keys.clone().take_mapping("securityContext")?;
        let root = (context.take_flag(READ_ONLY_ROOT)? == Some(true)).then(|| String::from("/"));
        // The runtime mounts a directory at each of the image's volumes, and drops that with the container.
        let of_image = self.image.config.volumes.iter().filter(|_| root.is_some());
        let grace = workload.spec.clone().take_number("terminationGracePeriodSeconds")?;
        let limit =
            self.container.keys.get("resources").and_then(|all| all["limits"]["memory"].as_str());
        let shares_pids = ["shareProcessNamespace", "hostPID"]
            .iter()
            .any(|key| workload.spec.get(*key).is_some_and(|flag| flag == "true"));
        let mut changes = context.take_mapping("capabilities")?;
        let capabilities = capabilities(
            Runtime::Containerd,
            &changes.take_texts("add")?,
            &changes.take_texts("drop")?,
        )?;
        let is_privileged = context.take_flag("privileged")? == Some(true);
        let of_pod = workload.spec.get("securityContext").map(|all| &all["seccompProfile"]["type"]);
        let profile = context.get("seccompProfile").and_then(|own| own.get("type")).or(of_pod);
        let has_default_profile = profile.is_some_and(|kind| kind == "RuntimeDefault");
        let cpus =
            self.container.keys.get("resources").and_then(|all| all["limits"]["cpu"].as_str());
        let cpus = cpus.filter(|text| !text.is_empty()).map(thousandths).transpose()?;
        // As in the kubelet's `MilliCPUToQuota`.
        let cpu_max = cpus.filter(|&share| share > 0).map(|share| {
            [(share as u64).saturating_mul(CPU_PERIOD_US / 1000).max(1000), CPU_PERIOD_US]
        });
        let is_tried_in_new_pod = workload.is_replaced && self.retries(workload).is_some();
        Ok(json!({
            "capabilities": (!is_privileged).then_some(capabilities),
            "no_new_privileges": context.take_flag("allowPrivilegeEscalation")?.map(|is_allowed| !is_allowed),
            "main": (self.container.title == workload.main().title).then_some(true),
            "pid_1": (!shares_pids).then_some(true),
            "memory_limit": size_of_quantity(limit)?,
            "cpu_max": cpu_max,
            "default_seccomp": (has_default_profile && !is_privileged).then_some(true),
            "back_off": (workload.restart.is_some() && self.retries(workload).is_none()).then_some(true),
            "renewed": spell_all(mounted.pods_own.iter().filter(|_| is_tried_in_new_pod))?,
            "probes": probes,
            "stop_signal": self.image.config.stop_signal.as_ref().filter(|name| name.parse::<Signal>().is_ok()),
            "grace": grace.map(|seconds| format!("{seconds}s")),
            "creation_time": (workload.stage == Stage::Test).then_some(TIME_TO_NOTICE),
            "retries": self.retries(workload),
            "without": mounted.without,
            "mounts": BTreeMap::from_iter(zip(spell_all(mounted.elsewhere.keys())?, spell_all(mounted.elsewhere.values())?)),
            "read_only": spell_all(mounted.read_only.iter().chain(&root))?,
            "writable": spell_all(of_image.flat_map(BTreeMap::keys))?,
        }))
    }

    fn take_words(&mut self, key: &str) -> Result<Option<Vec<String>>> {
        let words = self.keys.take_texts(key)?;
        Ok((!words.is_empty()).then(|| expand_all(&words, &self.variables)))
    }

    fn spelt(&self, words: Vec<String>) -> Result<Vec<String>> {
        let mut words = in_scenario(words, &self.directory);
        // A scenario's programs must be there before it runs, and an init container may bring this one.
        let is_in_volume = |program: &String| {
            self.late_paths.iter().any(|path| Path::new(program).starts_with(path))
        };
        if words.first().is_some_and(is_in_volume) {
            words.splice(..0, self.image.tool("env"));
        }
        words.iter().map(|word| fill_in(word)).collect()
    }

    fn identity(&mut self, workload: &Workload) -> Result<Identity> {
        let mut context = self.keys.take_mapping("securityContext")?;
        let of_pod = workload.spec.get("securityContext").unwrap_or(&Value::Null);
        context.retain(|key, value| !value.is_null() && !IN_SETTINGS.contains(&&**key));
        for key in INHERITED {
            context.entry(key).or_insert(of_pod[key].clone());
        }
        let user = context.take_text("runAsUser")?.or(self.image.config.user.clone());
        let user = user.unwrap_or_default();
        if context.take_flag("runAsNonRoot")? == Some(true) {
            require_non_root(&user)?;
        }
        let mut identity = self.image.accounts.identify(&user, &[])?;
        identity.gid = context.take_number("runAsGroup")?.unwrap_or(identity.gid);
        refuse_profile(&self.container.title, &mut context, self.report);
        self.report.omissions.used_leftovers(&self.container.title, "securityContext.", context);
        Ok(identity)
    }
}
