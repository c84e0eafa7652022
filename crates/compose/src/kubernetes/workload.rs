//! A Deployment, a StatefulSet, a Job or the like: how many pods it has, and which containers.

use serde_json::json;
use tidelock_inputs::digest_of;

use super::Report;
use super::environment::INDEX;
use super::objects::{Object, Stage, dns_name};
use super::volumes;
use crate::images::Wanted;
use crate::tree::{Keys, Take};
use crate::{Error, Result};

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Init,
    /// An init container with another image, which therefore has a host of its own.
    InitApart,
    /// An init container that keeps running.
    Sidecar,
    Main,
}

pub struct Container {
    /// `WORKLOAD/CONTAINER`.
    pub title: String,
    pub role: Role,
    image: String,
    pub keys: Keys,
}

pub struct Workload {
    /// `KIND/NAME`.
    pub title: String,
    /// The name of its host, or of its group of hosts.
    pub host: String,
    pub namespace: String,
    pub stage: Stage,
    /// Helm runs the hooks of one stage one at a time, by weight and then by name.
    pub turn: Option<(i64, String)>,
    pub count: u32,
    /// This and the following may hold [`INDEX`].
    pub pod_name: String,
    pub hostname: String,
    /// Only then can its hostname be in DNS.
    pub names_its_host: bool,
    pub subdomain: Option<String>,
    pub labels: Keys,
    pub annotations: Keys,
    /// The policy of its main containers, as a scenario writes it.
    pub restart: Option<&'static str>,
    /// How often each of a Job's pods may be tried again.
    pub retries: Option<u32>,
    /// Whether each of those tries has a new pod.
    pub is_replaced: bool,
    /// Whether each pod waits until the one before it is ready.
    pub is_ordered: bool,
    /// In the order in which they start.
    pub containers: Vec<Container>,
    /// The source of each volume, by its name.
    pub volumes: Keys,
    /// What is left of the pod's `spec`.
    pub spec: Keys,
}

pub const COMPLETION_INDEX: &str = "batch.kubernetes.io/job-completion-index";
const BACKOFF_LIMIT: u32 = 6;
const MAX_LABEL_BYTES: usize = 63;
/// A name of this length leaves room in a label for an index.
const MAX_STEM_BYTES: usize = 57;

impl Workload {
    /// Returns `None` if it has no pods.
    pub fn read(
        mut object: Object,
        earlier: &[Self],
        report: &mut Report<'_>,
    ) -> Result<Option<Self>> {
        let name = dns_name(object.name.clone())?.replace('.', "-");
        let host = match earlier.iter().find(|other| other.host == host_name(&name)) {
            None => name.clone(),
            Some(other) if other.namespace != object.namespace => {
                format!("{name}-{}", object.namespace)
            }
            Some(_) => format!("{name}-{}", object.kind.to_ascii_lowercase()),
        };
        let mut outer = object.rest.take_mapping("spec")?;
        let mut template = outer.take_mapping("template")?;
        let (mut metadata, mut spec) = match object.kind.as_str() {
            "Pod" => (object.metadata.clone(), std::mem::take(&mut outer)),
            _ => (template.take_mapping("metadata")?, template.take_mapping("spec")?),
        };
        let pod_name = match object.kind.as_str() {
            "Pod" => format!("{name:.MAX_LABEL_BYTES$}"),
            _ => format!("{name:.MAX_STEM_BYTES$}-{INDEX}"),
        };
        let (stage, hostname) =
            (object.stage.unwrap_or(Stage::Install), take_name(&mut spec, "hostname")?);
        let mut workload = Self {
            title: object.title(),
            host: host_name(&host),
            namespace: object.namespace,
            stage,
            turn: (stage != Stage::Install).then_some((object.weight, object.name)),
            count: outer.take_number("replicas")?.unwrap_or(1),
            names_its_host: hostname.is_some(),
            hostname: hostname.unwrap_or(pod_name.clone()),
            pod_name,
            subdomain: take_name(&mut spec, "subdomain")?,
            labels: metadata.take_mapping("labels")?,
            annotations: metadata.take_mapping("annotations")?,
            restart: match spec.take_text("restartPolicy")?.as_deref() {
                None | Some("Always") => Some("always"),
                Some("OnFailure") => Some("on_failure"),
                Some("Never") => None,
                Some(other) => return Err(Error::new(format!("`{other}` is no restart policy"))),
            },
            retries: None,
            is_replaced: false,
            is_ordered: false,
            containers: Vec::new(),
            volumes: Keys::new(),
            spec,
        };
        for mut volume in workload.spec.take_mappings("volumes")? {
            workload.volumes.insert(dns_name(volume.take_required("name")?)?, volume.into());
        }
        match object.kind.as_str() {
            "StatefulSet" => workload.read_stateful_set(&mut outer)?,
            "Job" => workload.read_job(&mut outer, report)?,
            "DaemonSet" => report.omissions.add(
                &workload.host,
                "DaemonSet",
                "it has one pod, unless you give --scale",
            ),
            _ => {}
        }
        workload.count = *report.options.scales.get(&workload.host).unwrap_or(&workload.count);
        if workload.count == 0 {
            report.omissions.add(&workload.host, &object.kind, "it has no replicas");
            return Ok(None);
        }
        workload.require_selected(outer.take_mapping("selector")?)?;
        report.omissions.used_leftovers(&workload.host, "", outer);
        workload.read_containers(report)?;
        Ok(Some(workload))
    }

    fn require_selected(&self, mut selector: Keys) -> Result<()> {
        let wanted = selector.take_mapping("matchLabels")?;
        match wanted.iter().find(|&(key, value)| self.labels.get(key) != Some(value)) {
            Some((key, _)) => {
                Err(Error::new(format!("its selector and its pods differ in the label `{key}`")))
            }
            None => Ok(()),
        }
    }

    fn read_stateful_set(&mut self, outer: &mut Keys) -> Result<()> {
        if outer.take_mapping("ordinals")?.take_number("start")?.is_some_and(|start| start > 0) {
            return Err(Error::new("a scenario can't express `ordinals` that don't start at 0"));
        }
        (self.hostname, self.names_its_host) = (self.pod_name.clone(), true);
        self.subdomain = take_name(outer, "serviceName")?;
        self.is_ordered = outer.take("podManagementPolicy") != "Parallel";
        self.labels.insert("statefulset.kubernetes.io/pod-name".into(), json!(self.pod_name));
        self.labels.insert("apps.kubernetes.io/pod-index".into(), json!(INDEX));
        for mut claim in outer.take_mappings("volumeClaimTemplates")? {
            let name = dns_name(claim.take_mapping("metadata")?.take_required("name")?)?;
            // No pod is ever deleted, so a disk that lasts as long as its pod is the same.
            self.volumes.insert(name, json!({ "ephemeral": { "volumeClaimTemplate": claim } }));
        }
        Ok(())
    }

    fn read_job(&mut self, outer: &mut Keys, report: &mut Report<'_>) -> Result<()> {
        let at_once = outer.take_number("parallelism")?.unwrap_or(1);
        self.count = outer.take_number("completions")?.unwrap_or(at_once);
        if outer.take_flag("suspend")? == Some(true) {
            self.count = 0;
        }
        if at_once < self.count {
            report.refuse(&format!("{}/parallelism", self.host), "all of a Job's pods run at once");
        }
        // The pods share the limit.
        let limit = outer.take_number("backoffLimit")?.unwrap_or(BACKOFF_LIMIT);
        self.retries = limit.checked_div(self.count).filter(|&retries| retries > 0);
        self.is_replaced = self.restart.is_none();
        self.restart = self.retries.and(Some("on_failure"));
        if outer.take("completionMode") == "Indexed" {
            self.annotations.insert(COMPLETION_INDEX.into(), json!(INDEX));
        }
        for label in ["job-name", "batch.kubernetes.io/job-name"] {
            self.labels.insert(label.into(), json!(self.title.strip_prefix("Job/")));
        }
        self.spec.extend(outer.remove_entry("activeDeadlineSeconds"));
        Ok(())
    }

    /// A host has one image, which is that of the first main container.
    fn read_containers(&mut self, report: &mut Report<'_>) -> Result<()> {
        let mut all = Vec::<Container>::new();
        for (key, role) in [("initContainers", Role::Init), ("containers", Role::Main)] {
            for mut keys in self.spec.take_mappings(key)? {
                let title = format!("{}/{}", self.host, dns_name(keys.take_required("name")?)?);
                if all.iter().any(|other| other.title == title) {
                    return Err(Error::new(format!("two containers are called {title}")));
                }
                let image = keys.take_required("image").map_err(|error| error.within(&title))?;
                let is_sidecar = role == Role::Init && keys.take("restartPolicy") == "Always";
                let role = if is_sidecar { Role::Sidecar } else { role };
                if !report.is_left_out(&title) {
                    all.push(Container { title, role, image, keys });
                }
            }
        }
        let main = all.iter().find(|container| container.role == Role::Main);
        let image = main.ok_or_else(|| Error::new("it has no `containers`"))?.image.clone();
        for mut container in all {
            let title = &container.title;
            if container.image == image || report.is_in_main_image(title) {
                container.image = image.clone();
            } else if container.role == Role::Init
                && volumes::written_paths(&container, self).is_empty()
            {
                container.role = Role::InitApart;
                let reason = "it has another image, so it runs once, on a host with a name and an address of its own";
                report.omissions.add(title, "initContainers", reason);
            } else {
                let own = &container.image;
                report.refuse(title, format!("it needs {own}, but a host has one image; if {image} has its programs, add --in-main-image {title}"));
                continue;
            }
            self.containers.push(container);
        }
        Ok(())
    }

    pub fn main(&self) -> &Container {
        let main = self.containers.iter().find(|container| container.role == Role::Main);
        main.expect("a workload without one is refused")
    }

    pub fn images(&self) -> impl Iterator<Item = Wanted> {
        let apart = self.containers.iter().filter(|container| container.role == Role::InitApart);
        let users =
            apart.map(|container| (&container.title, container)).chain([(&self.host, self.main())]);
        users.map(|(user, container)| Wanted {
            user: user.clone(),
            names: vec![container.image.clone()],
            is_built: false,
            may_hold_secret: false,
        })
    }

    /// Whether its pods are meant to end.
    pub fn is_finite(&self) -> bool {
        self.restart != Some("always")
    }

    pub fn host_of(&self, index: u32) -> String {
        if self.count == 1 { self.host.clone() } else { format!("{}{index}", self.host) }
    }
}

/// Returns a name for a group of hosts. One that would be too long ends with a hash of the whole.
pub fn host_name(title: &str) -> String {
    let name = title.replace(['/', '.'], "-");
    match name.len() <= MAX_STEM_BYTES {
        true => name,
        false => {
            format!("{name:.48}-{:.8}", digest_of(title.as_bytes()).trim_start_matches("sha256:"))
        }
    }
}

fn take_name(keys: &mut Keys, key: &str) -> Result<Option<String>> {
    keys.take_text(key)?.filter(|name| !name.is_empty()).map(dns_name).transpose()
}
