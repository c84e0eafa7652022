//! PersistentVolumeClaims: whether a pod's are there, and how much each may hold.
//!
//! A claim's size is its request, or that of the largest PersistentVolume that it could be bound to.

use std::collections::BTreeMap;

use serde_json::Value;

use super::Report;
use super::environment::thousandths;
use super::objects::{Object, Stage};
use super::workload::Workload;

#[derive(Default)]
pub struct Claims {
    /// The first stage at which each is made, and its `spec`, by its namespace and its name.
    all: BTreeMap<[String; 2], (Option<Stage>, Value)>,
    /// The `spec` of each PersistentVolume, by its name.
    volumes: BTreeMap<String, Value>,
}

impl Claims {
    pub fn add(&mut self, mut object: Object) {
        let own = (object.stage, object.rest.remove("spec").unwrap_or_default());
        let known = self.all.entry([object.namespace, object.name]).or_insert(own);
        known.0 = known.0.min(object.stage);
    }

    pub fn add_volume(&mut self, mut object: Object) {
        self.volumes.insert(object.name, object.rest.remove("spec").unwrap_or_default());
    }

    fn spec(&self, workload: &Workload, name: &str) -> Option<&Value> {
        let (stage, spec) = self.all.get(&[workload.namespace.clone(), name.into()])?;
        (*stage <= Some(workload.stage.last_awaited())).then_some(spec)
    }

    /// No node takes a pod with a claim that is missing, even if nothing mounts that.
    pub fn refuse_missing(&self, workload: &Workload, report: &mut Report<'_>) {
        for (volume, source) in &workload.volumes {
            if let Some(name) = name_in(source).filter(|name| self.spec(workload, name).is_none()) {
                let reason = format!(
                    "the manifests make no claim `{name}` in time for this pod, which would stay pending; write one, and import that file too"
                );
                report.refuse(&format!("{}/volumes/{volume}", workload.host), reason);
            }
        }
    }

    /// Returns the quantity that a volume of the workload may hold, if it has one.
    pub fn size_of<'a>(&'a self, workload: &'a Workload, volume: &str) -> Option<&'a str> {
        let source = &workload.volumes[volume];
        let claimed = name_in(source).and_then(|name| self.spec(workload, name));
        let spec = claimed.unwrap_or(&source["ephemeral"]["volumeClaimTemplate"]["spec"]);
        match spec.is_null() {
            true => source["emptyDir"]["sizeLimit"].as_str(),
            false => self.room_of(spec, (&workload.namespace, name_in(source))),
        }
    }

    /// A volume that is made for a claim has what that asks for. One that was there before may be far larger.
    /// A volume with a `claimRef` is only for that claim, which then takes no other. A template's claim has no name here.
    fn room_of<'a>(
        &'a self,
        claim: &'a Value,
        (namespace, own_name): (&str, Option<&str>),
    ) -> Option<&'a str> {
        let text = |spec: &'a Value, key| spec[key].as_str().unwrap_or_default();
        let is_reserved = |volume: &&Value| {
            let reference = &volume["claimRef"];
            reference["namespace"] == namespace
                && own_name.is_some_and(|name| reference["name"] == name)
        };
        if let Some(volume) = self.volumes.values().find(is_reserved) {
            return volume["capacity"]["storage"].as_str();
        }
        let (wanted, class) = (text(claim, "volumeName"), text(claim, "storageClassName"));
        let is_anothers = |volume: &'a Value| {
            let owner = ["namespace", "name"].map(|key| text(&volume["claimRef"], key).to_owned());
            !owner[1].is_empty() && (own_name.is_some() || self.all.contains_key(&owner))
        };
        let fitting = self.volumes.iter().filter(|&(name, volume)| match wanted {
            "" => text(volume, "storageClassName") == class && !is_anothers(volume),
            _ => name == wanted,
        });
        let is_made =
            wanted.is_empty() && claim["storageClassName"] != "" && claim["selector"].is_null();
        let request = claim["resources"]["requests"]["storage"].as_str().filter(|_| is_made);
        let capacities = fitting.filter_map(|(_, volume)| volume["capacity"]["storage"].as_str());
        capacities.chain(request).max_by_key(|quantity| thousandths(quantity).ok())
    }
}

/// Returns the name of the claim that is the `source` of a volume.
pub fn name_in(source: &Value) -> Option<&str> {
    source["persistentVolumeClaim"]["claimName"].as_str()
}
