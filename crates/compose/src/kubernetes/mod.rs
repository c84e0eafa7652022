//! Kubernetes manifests as a scenario: a group of hosts for each workload, and a process for each container.
//!
//! Keys are *taken* as they are for Compose, and the rest is named. What would make the scenario another
//! system is *refused*, until the user leaves it out by its name.

mod claims;
mod container;
mod environment;
mod namespace;
mod objects;
mod pod;
mod policies;
mod probes;
mod resolver;
mod services;
mod volumes;
mod workload;

use std::collections::{BTreeMap, BTreeSet};

use serde_json::json;

use self::claims::Claims;
pub use self::objects::is_manifest;
use self::objects::{Object, Stores};
use self::policies::Policy;
use self::services::Service;
use self::workload::Workload;
use crate::images::{Found, Images};
use crate::omissions::{NEEDS_API_SERVER, Omissions};
use crate::tree::{Keys, Take};
use crate::{Error, Imported, Options, Result, project};

/// These are where kubeadm puts the name server, and where Flannel and kind put pods.
const RESOLVER: &str = "10.96.0.10";
const FIRST_ADDRESS: &str = "10.244.0.2";

/// What a pod can refer to.
#[derive(Default)]
struct Cluster {
    workloads: Vec<Workload>,
    services: Vec<Service>,
    policies: Vec<Policy>,
    /// The labels of those that have a manifest.
    namespaces: BTreeMap<String, Keys>,
    stores: Stores,
    claims: Claims,
    images: Found,
}

/// What the user is told.
struct Report<'a> {
    options: &'a Options,
    omissions: Omissions,
    /// The reasons, by the name of the part.
    refusals: BTreeMap<String, String>,
    /// The values of `--without` and `--in-main-image` that have named something.
    heeded: BTreeSet<&'a String>,
}

impl Report<'_> {
    fn is_left_out(&mut self, part: &str) -> bool {
        let given = self.options.without.iter().find(|name| name.eq_ignore_ascii_case(part));
        self.heeded.extend(given);
        given
            .inspect(|_| self.omissions.add("the manifests", part, "--without leaves it out"))
            .is_some()
    }

    fn is_in_main_image(&mut self, container: &str) -> bool {
        let given = self.options.in_main_image.iter().find(|name| *name == container);
        self.heeded.extend(given);
        given
            .inspect(|_| self.omissions.add(container, "image", "it runs in its pod's main image"))
            .is_some()
    }

    /// Translation goes on without the part, so that one error can name every refusal.
    fn refuse(&mut self, part: &str, reason: impl Into<String>) {
        if !self.is_left_out(part) {
            self.refusals.insert(part.into(), reason.into());
        }
    }

    fn conclude(self) -> Result<Omissions> {
        let mut given = self.options.without.iter().chain(&self.options.in_main_image);
        let unknown = given.find(|name| !self.heeded.contains(name));
        if self.refusals.is_empty() {
            let error = |name| Err(Error::new(format!("`{name}` names no part of the manifests")));
            return unknown.map_or(Ok(self.omissions), error);
        }
        let lines =
            String::from_iter(self.refusals.iter().map(|(part, why)| format!("\n  {part}: {why}")));
        let flags =
            String::from_iter(self.refusals.keys().map(|part| format!(" --without {part}")));
        Err(Error::new(format!("a scenario can't express these parts of the manifests:{lines}"))
            .help(format!("change them, or if your test doesn't need them, add{flags}")))
    }
}

pub fn import(options: &Options) -> Result<Imported> {
    if !options.env_files.is_empty() || !options.profiles.is_empty() {
        return Err(Error::new("--env-file and --profile are only for Compose files"));
    }
    let mut report = Report {
        options,
        omissions: Omissions::default(),
        refusals: BTreeMap::new(),
        heeded: BTreeSet::new(),
    };
    let mut cluster = Cluster::default();
    for object in objects::read_all(options, &mut report.omissions)? {
        let title = object.title();
        if !report.is_left_out(&title) {
            cluster.add(object, &mut report).map_err(|error| error.within(title))?;
        }
    }
    let is_workload = |name: &String| cluster.workloads.iter().any(|one| one.host == *name);
    if let Some(name) =
        options.scales.keys().find(|name| !is_workload(name) && options.scales[*name] > 0)
    {
        return Err(Error::new(format!("--scale names `{name}`, which is no workload")));
    }
    let directory = project::directory_of(&options.files[0])?;
    let wanted = Vec::from_iter(cluster.workloads.iter().flat_map(Workload::images));
    cluster.images = Images::new(options, &directory).find_all(&wanted, &mut report.omissions)?;

    let mut hosts = Keys::new();
    for workload in &cluster.workloads {
        cluster.claims.refuse_missing(workload, &mut report);
        let made = pod::hosts_of(workload, &cluster, &mut report);
        for (name, host) in made.map_err(|error| error.within(&workload.title))? {
            if hosts.insert(name.clone(), host).is_some() {
                return Err(Error::new(format!("two hosts would be called `{name}`; rename one")));
            }
        }
    }
    let (services, workloads) = (cluster.services.iter(), &cluster.workloads);
    let records = Vec::from_iter(
        services
            .clone()
            .flat_map(|service| service.records(workloads))
            .chain(workloads.iter().map(services::record_of_pods)),
    );
    let forwards = Vec::from_iter(services.flat_map(|service| service.forwards(workloads)));
    let delays_s = probes::longest_delays_s(workloads);
    let deadline_s = pod::longest_deadline_s(workloads, &mut report);
    let deadlines = cluster
        .workloads
        .iter()
        .filter_map(|workload| pod::deadline(workload, &cluster, &mut report).transpose());
    let checks = deadlines.collect::<Result<Vec<_>>>()?;
    let omissions = report.conclude()?;
    if hosts.is_empty() {
        return Err(Error::new(
            "the manifests have no Deployment, StatefulSet, DaemonSet, Job or Pod to run",
        ));
    }
    let document = json!({
        "general": { "first_address": FIRST_ADDRESS, "stop_time": crate::stop_time(delays_s, deadline_s) },
        "dns": { "resolver": RESOLVER, "ipv6": false, "records": records, "forwards": forwards },
        "hosts": hosts,
        "checks": checks,
    });
    crate::finish(document, &directory, &cluster.images, omissions, options)
}

impl Cluster {
    fn add(&mut self, object: Object, report: &mut Report<'_>) -> Result<()> {
        let mut omit = |reason| report.omissions.add(&object.name, &object.kind, reason);
        match object.kind.as_str() {
            _ if object.stage.is_none() => {
                omit("Helm doesn't run this hook when it installs or tests")
            }
            "NetworkPolicy" if object.version.starts_with("networking.k8s.io/") => {
                omit(
                    "it drops nothing, but a run stops at a connection or a datagram that it forbids",
                );
                self.policies.push(Policy::read(object));
            }
            "Namespace" if object.is_built_in => {
                self.namespaces.insert(object.name, { object.metadata }.take_mapping("labels")?);
            }
            "ConfigMap" | "Secret" if object.is_built_in => self.stores.add(object)?,
            "Service" if object.is_built_in => {
                self.services.push(Service::read(object, &self.services, report)?)
            }
            "Deployment"
            | "ReplicaSet"
            | "ReplicationController"
            | "StatefulSet"
            | "DaemonSet"
            | "Job"
            | "Pod"
                if object.is_built_in =>
            {
                let workload = Workload::read(object, &self.workloads, report)?;
                self.workloads.extend(workload);
            }
            _ if object.has_pods() => {
                report.refuse(&object.title(), "only a controller would start its pods")
            }
            // Its disk is made for the pod that mounts it.
            "PersistentVolumeClaim" => {
                omit("the claim starts empty, and a run stops if it outgrows its volume");
                self.claims.add(object);
            }
            "PersistentVolume" => {
                omit("only its capacity counts");
                self.claims.add_volume(object);
            }
            _ => omit(NEEDS_API_SERVER),
        }
        Ok(())
    }
}
