//! PersistentVolumeClaims: whether a pod's are there, and how much each may hold.

use std::collections::BTreeMap;

use serde_json::Value;

use super::Report;
use super::objects::{Object, Stage};
use super::workload::Workload;

/// The first stage at which each is made, and its `spec`, by its namespace and its name.
#[derive(Default)]
pub struct Claims(BTreeMap<[String; 2], (Option<Stage>, Value)>);

impl Claims {
    pub fn add(&mut self, mut object: Object) {
        let own = (object.stage, object.rest.remove("spec").unwrap_or_default());
        let known = self.0.entry([object.namespace, object.name]).or_insert(own);
        known.0 = known.0.min(object.stage);
    }

    fn spec(&self, workload: &Workload, name: &str) -> Option<&Value> {
        let (stage, spec) = self.0.get(&[workload.namespace.clone(), name.into()])?;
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
        spec["resources"]["requests"]["storage"]
            .as_str()
            .or(source["emptyDir"]["sizeLimit"].as_str())
    }
}

/// Returns the name of the claim that is the `source` of a volume.
pub fn name_in(source: &Value) -> Option<&str> {
    source["persistentVolumeClaim"]["claimName"].as_str()
}
