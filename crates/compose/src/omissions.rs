//! The list of what was not carried over.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use crate::tree::Keys;

pub const NEEDS_API_SERVER: &str = "this needs an API server, and the simulation has none";
pub const NO_PROFILES: &str =
    "only users, capabilities and the default seccomp profile confine a container";

/// Keys that a scenario has no place for, by the reason.
#[rustfmt::skip]
const REASONS: &[(&str, &[&str])] = &[
    ("nothing outside the simulation connects to it, and hosts reach all of each other's ports",
        &["ports", "expose"]),
    ("only a container engine reads this",
        &["labels", "label_file", "annotations", "logging", "pull_policy", "develop", "attach",
          "runtime", "isolation", "platform", "deploy.labels", "deploy.placement",
          "deploy.update_config", "deploy.rollback_config"]),
    ("each pod has a machine to itself, and is never moved or rolled out",
        &["affinity", "nodeSelector", "nodeName", "tolerations", "topologySpreadConstraints",
          "priorityClassName", "schedulerName", "runtimeClassName", "strategy", "updateStrategy",
          "revisionHistoryLimit", "minReadySeconds", "progressDeadlineSeconds", "hostNetwork",
          "hostPID", "hostIPC", "ttlSecondsAfterFinished", "persistentVolumeClaimRetentionPolicy"]),
    (NEEDS_API_SERVER, &["serviceAccountName", "serviceAccount", "automountServiceAccountToken"]),
    ("the image is used as it was built", &["build"]),
    ("only a fault or a `shutdown_time` stops it, and those have their own signal and grace",
        &["stop_signal", "stop_grace_period"]),
    ("of all resources, only the limits on memory and on processes are heeded, and that on processors is only shown",
        &["cpu_count", "cpu_percent", "cpu_shares", "cpuset",
          "mem_reservation", "mem_swappiness", "memswap_limit", "oom_kill_disable",
          "oom_score_adj", "blkio_config", "deploy.resources",
          "resources"]),
    (NO_PROFILES, &["userns_mode", "securityContext.seccompProfile"]),
    ("Docker would ask these only for names that no service has", &["dns"]),
    ("stdin is /dev/null, and the output goes to no terminal", &["tty", "stdin_open"]),
    ("hosts share nothing but the network", &["pid", "ipc", "uts", "cgroup"]),
];

#[derive(Default)]
pub struct Omissions {
    /// For each explanation, the keys that it is about, and where each of them was.
    by_reason: BTreeMap<String, BTreeMap<String, BTreeSet<String>>>,
}

impl Omissions {
    /// `place` is mostly a service's name.
    pub fn add(&mut self, place: &str, key: &str, reason: impl Into<String>) {
        let keys = self.by_reason.entry(reason.into()).or_default();
        keys.entry(key.into()).or_default().insert(place.into());
    }

    /// Returns the probe for a `preStop` hook that can't be simulated. Most runs never come to it.
    pub fn stop_hook(&mut self, place: &str, key: &str, reason: &str) -> Value {
        self.add(place, key, format!("{reason}, so a run stops if this hook is due"));
        json!({ "type": "pre_stop", "unsupported": tidelock_scenario::escape_placeholders(reason) })
    }

    /// Reports all of `keys`, which nothing has taken.
    pub fn leftovers(&mut self, place: &str, keys: &Keys) {
        self.leftovers_below(place, "", keys);
    }

    /// The same for keys that are nested in `parent`, which ends with a dot.
    pub fn leftovers_below(&mut self, place: &str, parent: &str, keys: &Keys) {
        for (key, value) in keys.iter().filter(|(key, _)| !key.starts_with("x-")) {
            let key = format!("{parent}{key}");
            let known = REASONS.iter().find(|(_, keys)| keys.contains(&key.as_str()));
            if *value != Value::Null {
                self.add(place, &key, known.map_or("Tidelock has nothing like it", |it| it.0));
            }
        }
    }

    /// The same for a manifest, in which charts write `{}`, `[]`, `""` and `false` for what isn't used.
    pub fn used_leftovers(&mut self, place: &str, parent: &str, mut keys: Keys) {
        keys.retain(|_, value| ![json!({}), json!([]), json!(""), json!("false")].contains(value));
        self.leftovers_below(place, parent, &keys);
    }

    pub fn lines(self) -> Vec<String> {
        let list = |(key, places): (String, BTreeSet<String>)| {
            format!("`{key}` of {}", Vec::from_iter(places).join(", "))
        };
        let line = |(reason, keys): (String, BTreeMap<_, _>)| {
            format!("{}: {reason}", Vec::from_iter(keys.into_iter().map(list)).join("; "))
        };
        self.by_reason.into_iter().map(line).collect()
    }
}
