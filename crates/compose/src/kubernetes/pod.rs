//! A workload's pods as hosts: their names, and the order in which their containers start.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use super::container::{INHERITED, Translated, refuse_profile};
use super::environment::{ADDRESS, spell};
use super::objects::Stage;
use super::services::DOMAIN;
use super::volumes::Mounted;
use super::workload::{Container, Role, Workload, host_name};
use super::{Cluster, Report, policies, resolver, volumes};
use crate::images::Image;
use crate::mounts::{DEFAULT_SHM_SIZE, shared_memory};
use crate::tree::{Keys, Take};
use crate::{Error, Result};

/// What all the containers of a pod have in common.
pub struct Pod<'a> {
    pub workload: &'a Workload,
    pub cluster: &'a Cluster,
    /// The group that owns its volumes.
    pub fs_group: Option<u32>,
    groups: Vec<u32>,
    /// Its `/etc/hosts` and `/etc/resolv.conf`.
    name_files: Keys,
}

/// A host in the making.
struct Host<'a> {
    image: &'a Image,
    files: Keys,
    /// By the containers' titles.
    mounted: BTreeMap<String, Mounted>,
    processes: Vec<Value>,
    /// The user and the supplementary groups of its first main container.
    identity: Option<(Value, Vec<u32>)>,
}

/// Returns the workload's host, and one for each init container that runs apart.
pub fn hosts_of(
    workload: &Workload,
    cluster: &Cluster,
    report: &mut Report<'_>,
) -> Result<Vec<(String, Value)>> {
    let pod = Pod::read(workload, cluster, report)?;
    let inside = workload.containers.iter().filter(|container| container.role != Role::InitApart);
    let mut own = Host::new(&workload.host, &Vec::from_iter(inside), &pod, report)?;
    let mut hosts = Vec::new();
    let member = if workload.count == 1 { "" } else { "{index}" };
    let mut after = predecessors(workload, cluster);
    if workload.is_ordered && workload.count > 1 {
        after.push(format!("{}{{index-1}}", workload.host));
    }
    for container in &workload.containers {
        if container.role == Role::InitApart {
            let mut apart = Host::new(&container.title, &[container], &pod, report)?;
            let from_afar =
                after.iter().map(|word| word.replace("./", &format!("{}{member}/", workload.host)));
            apart.add(container, from_afar.collect(), &pod, report)?;
            let name = host_name(&container.title);
            after.push(format!("{name}{member}"));
            hosts.push((name, apart.finish(&pod)));
        } else {
            let place = own.processes.len();
            own.add(container, after.clone(), &pod, report)?;
            after.extend((container.role == Role::Init).then(|| format!("./{place}")));
        }
    }
    let mut host = own.finish(&pod);
    host["hostname"] = json!(spell(&workload.hostname)?);
    hosts.push((workload.host.clone(), host));
    Ok(hosts)
}

/// Returns what Helm would wait for before it makes the workload.
fn predecessors(workload: &Workload, cluster: &Cluster) -> Vec<String> {
    let earlier = cluster
        .workloads
        .iter()
        .filter(|other| (other.stage, &other.turn) < (workload.stage, &workload.turn));
    // What is installed may need a `post-install` hook in order to start. Helm waits for no hook but one that ends.
    let awaited = earlier.filter(|other| {
        workload.stage == Stage::Test || other.stage != Stage::Install && other.is_finite()
    });
    awaited.map(|other| other.host.clone()).collect()
}

/// Returns how long a run must last for each pod to have all the time that its deadline gives it.
pub fn longest_deadline_s(workloads: &[Workload], report: &mut Report<'_>) -> u64 {
    /// A longer deadline only guards against a hang, and to reach it would make every run dear.
    const MOST_S: u64 = 3600;
    let of_workload = |workload: &Workload| {
        let seconds = workload.spec.get("activeDeadlineSeconds")?.as_str()?.parse().ok()?;
        if seconds > MOST_S {
            let reason = "the run ends sooner; raise its `stop_time` if this pod needs more time";
            report.omissions.add(&workload.host, "activeDeadlineSeconds", reason);
        }
        Some(seconds).filter(|&seconds| seconds <= MOST_S)
    };
    workloads
        .iter()
        .filter(|workload| workload.is_finite())
        .filter_map(of_workload)
        .max()
        .unwrap_or(0)
}

/// Returns the check that stands for the workload's `activeDeadlineSeconds`.
pub fn deadline(
    workload: &Workload,
    cluster: &Cluster,
    report: &mut Report<'_>,
) -> Result<Option<Value>> {
    let Some(seconds) = workload.spec.clone().take_number("activeDeadlineSeconds")? else {
        return Ok(None);
    };
    if !workload.is_finite() || !predecessors(workload, cluster).is_empty() {
        let reason = "a `deadline` is for a pod that ends, and counts from the start of the run";
        report.refuse(&format!("{}/activeDeadlineSeconds", workload.host), reason);
        return Ok(None);
    }
    Ok(Some(json!({ "deadline": format!("{seconds}s"), "hosts": workload.host })))
}

impl<'a> Pod<'a> {
    fn read(workload: &'a Workload, cluster: &'a Cluster, report: &mut Report<'_>) -> Result<Self> {
        let mut spec = workload.spec.clone();
        let mut context = spec.take_mapping("securityContext")?;
        context.retain(|key, _| !INHERITED.contains(&&**key) && key != "fsGroupChangePolicy");
        let fs_group = context.take_number("fsGroup")?;
        let number = |text: String| {
            text.parse().map_err(|_| Error::new(format!("`{text}` is no group's number")))
        };
        let groups = context
            .take_texts("supplementalGroups")?
            .into_iter()
            .map(number)
            .collect::<Result<_>>()?;
        let resolver = resolver::configuration(workload, &mut spec, cluster, report)?;
        let name_files = name_files(workload, &mut spec, resolver)?;
        refuse_sysctls(&workload.host, context.take_mappings("sysctls")?, report)?;
        refuse_profile(&workload.host, &mut context, report);
        spec.retain(|key, _| {
            !["enableServiceLinks", "activeDeadlineSeconds", "terminationGracePeriodSeconds"]
                .contains(&&**key)
        });
        report.omissions.used_leftovers(&workload.host, "securityContext.", context);
        report.omissions.used_leftovers(&workload.host, "", spec);
        Ok(Self { workload, cluster, fs_group, groups, name_files })
    }
}

/// Only those may be written that a host has anyway.
fn refuse_sysctls(host: &str, sysctls: Vec<Keys>, report: &mut Report<'_>) -> Result<()> {
    const OF_HOSTS: [&str; 3] = [
        "net.ipv4.ip_unprivileged_port_start=0",
        "net.ipv4.ping_group_range=0 2147483647",
        "net.core.somaxconn=4096",
    ];
    for mut sysctl in sysctls {
        let written =
            format!("{}={}", sysctl.take_required("name")?, sysctl.take_required("value")?);
        if !OF_HOSTS.contains(&&*written) {
            let reason =
                format!("a host starts with Linux's default values, and not with {written}");
            report.refuse(&format!("{host}/sysctls"), reason);
        }
    }
    Ok(())
}

fn name_files(workload: &Workload, spec: &mut Keys, resolver: String) -> Result<Keys> {
    let Workload { hostname, namespace, subdomain, .. } = workload;
    let full =
        subdomain.as_ref().map(|subdomain| format!("{hostname}.{subdomain}.{namespace}.{DOMAIN} "));
    let mut hosts = format!(
        "127.0.0.1 localhost\n::1 localhost\n{ADDRESS} {}{hostname}\n",
        full.unwrap_or_default()
    );
    for mut alias in spec.take_mappings("hostAliases")? {
        hosts += &format!(
            "{} {}\n",
            alias.take_required("ip")?,
            alias.take_texts("hostnames")?.join(" ")
        );
    }
    let file = |(path, text): (&str, String)| {
        Ok((path.into(), json!({ "text": spell(&text)?, "owner": "0:0" })))
    };
    [("/etc/hosts", hosts), ("/etc/resolv.conf", resolver)].into_iter().map(file).collect()
}

impl<'a> Host<'a> {
    /// `user` is the one for whom its image was found.
    fn new(
        user: &str,
        containers: &[&Container],
        pod: &Pod<'a>,
        report: &mut Report<'_>,
    ) -> Result<Self> {
        let (files, mounted) = volumes::lay_out(pod, containers, report)?;
        Ok(Self {
            image: &pod.cluster.images[user],
            files,
            mounted,
            processes: Vec::new(),
            identity: None,
        })
    }

    fn add(
        &mut self,
        container: &Container,
        after: Vec<String>,
        pod: &Pod<'_>,
        report: &mut Report<'_>,
    ) -> Result<()> {
        let translated = container.translate(
            (self.image, &self.mounted[&container.title]),
            pod.workload,
            pod.cluster,
            report,
        );
        let Translated { mut process, groups } =
            translated.map_err(|error| error.within(&container.title))?;
        if matches!(container.role, Role::Main | Role::InitApart) {
            self.identity.get_or_insert((process["user"].clone(), groups));
        }
        process["after"] = json!(after);
        process["container"]["network_policy"] =
            policies::for_client(pod.workload, pod.cluster).into();
        self.processes.push(process);
        Ok(())
    }

    fn finish(mut self, pod: &Pod<'_>) -> Value {
        let mut files = self.files;
        for (path, file) in &pod.name_files {
            files.entry(path).or_insert(file.clone());
        }
        if !files.contains_key("/dev")
            && pod.workload.spec.get("hostIPC").is_none_or(|it| it != "true")
        {
            files.entry("/dev/shm").or_insert(shared_memory(DEFAULT_SHM_SIZE));
        }
        // What all processes share is said once, where a shell and added processes get it too.
        let mut shared = self
            .processes
            .last()
            .and_then(|last| last["environment"].as_object())
            .cloned()
            .unwrap_or_default();
        for own in self.processes.iter().filter_map(|process| process["environment"].as_object()) {
            shared.retain(|name, value| own.get(name) == Some(value));
        }
        for process in &mut self.processes {
            if let Some(own) = process["environment"].as_object_mut() {
                own.retain(|name, _| !shared.contains_key(name));
            }
        }
        let (user, groups) = self.identity.unwrap_or_default();
        json!({
            "count": Some(pod.workload.count).filter(|&count| count != 1),
            "role": "pod",
            "image": self.image.location,
            // A stranger has written the commands and the environment.
            "bind_named": false,
            "user": user,
            "groups": BTreeSet::from_iter(groups.iter().chain(&pod.groups).chain(&pod.fs_group)),
            "environment": shared,
            "files": files,
            "processes": self.processes,
        })
    }
}
