//! Helm installs what names no namespace into that of the release, which its output doesn't state.
//!
//! So such an object gets the namespace that the chart's workloads and Services name, unless the chart seeks
//! such a Service or account in `default`. If the two parts don't refer to each other, the user must say.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::{Error, Result};

pub const DEFAULT: &str = "default";
const WORKLOADS: [&str; 5] = ["Deployment", "StatefulSet", "DaemonSet", "Job", "Pod"];
/// A pod can name these only if they are in its own namespace.
const LOCAL: [&str; 4] = ["ConfigMap", "Secret", "PersistentVolumeClaim", "ServiceAccount"];

fn field<'a>(object: &'a Value, key: &str) -> &'a str {
    object["metadata"][key].as_str().unwrap_or_default()
}

fn is_any(object: &Value, kinds: &[&str]) -> bool {
    kinds.iter().any(|kind| object["kind"] == *kind)
}

/// Returns the namespace of those `documents` that name none. `text` is their file.
pub fn of_release(text: &str, documents: &[Value]) -> Result<String> {
    let is_helms = text.lines().any(|line| line.starts_with("# Source: "));
    let is_sought_in = |name| documents.iter().any(|top| is_sought(top, name, text, documents));
    let Some(written) = only_written(documents).filter(|_| is_helms && !is_sought_in(DEFAULT))
    else {
        return Ok(DEFAULT.into());
    };
    let [unnamed, named] = ["", written]
        .map(|own| Vec::from_iter(documents.iter().filter(|top| field(top, "namespace") == own)));
    // With no pod in `default`, nothing else would be of any use there. A workload that was given a
    // namespace of its own may name a Service as if it hadn't been, so that is no sign.
    let is_releases = written == DEFAULT
        || !unnamed.iter().any(|top| is_any(top, &WORKLOADS))
        || is_sought_in(written)
        || refers_to(&unnamed, &named, &[&LOCAL[..], &["Service"]].concat())
        || refers_to(&named, &unnamed, &LOCAL);
    is_releases.then(|| written.into()).ok_or_else(|| {
        Error::new(format!(
            "some workloads name no namespace, and nothing shows whether they are in `{written}` or in `{DEFAULT}`"
        ))
        .help(format!("add --namespace {written} if Helm was given that, and else --namespace {DEFAULT}"))
    })
}

/// Returns the one namespace in the `documents` that can be the release's.
fn only_written(documents: &[Value]) -> Option<&str> {
    let own = documents
        .iter()
        .filter(|top| is_any(top, &WORKLOADS) || is_any(top, &["Service", "NetworkPolicy"]));
    let mut names = BTreeSet::from_iter(own.map(|top| field(top, "namespace")));
    // The release's namespace is there before the chart is installed.
    let is_made =
        |name| documents.iter().any(|top| top["kind"] == "Namespace" && field(top, "name") == name);
    names.retain(|&name| !name.is_empty() && !name.starts_with("kube-") && !is_made(name));
    names.pop_first().filter(|_| names.is_empty())
}

/// Whether `object` names no namespace, and a name in DNS or a binding's subject says that it is in this one.
fn is_sought(object: &Value, namespace: &str, text: &str, documents: &[Value]) -> bool {
    let name = field(object, "name");
    let mut subjects = documents.iter().filter_map(|top| top["subjects"].as_array()).flatten();
    let is_meant = |it: &Value| {
        it["kind"] == object["kind"] && it["name"] == name && it["namespace"] == namespace
    };
    let is_looked_up = object["kind"] == "Service" && text.contains(&format!("{name}.{namespace}"));
    field(object, "namespace").is_empty() && (is_looked_up || subjects.any(is_meant))
}

/// Whether the pods or the settings among `users` have the bare name of one of the `others` of these `kinds`.
fn refers_to(users: &[&Value], others: &[&Value], kinds: &[&str]) -> bool {
    let parts = users.iter().flat_map(|top| match is_any(top, &WORKLOADS) {
        true => {
            [&top["spec"]["template"]["spec"], &top["spec"]["containers"], &top["spec"]["volumes"]]
        }
        false => [&top["data"], &top["stringData"], &Value::Null],
    });
    let text = String::from_iter(parts.map(Value::to_string)).replace("\\n", " ");
    let words =
        BTreeSet::from_iter(text.split(|it: char| !it.is_alphanumeric() && !"-.".contains(it)));
    // A workload, its Service and its container often have one name.
    let is_ambiguous = |other: &Value| {
        let is_namesake = |top: &&&Value| field(top, "name") == field(other, "name");
        let is_service = |top: &&Value| top["kind"] == "Service" && !kinds.contains(&"Service");
        users.iter().any(|top| is_namesake(&top))
            || others.iter().filter(is_namesake).any(is_service)
    };
    others
        .iter()
        .any(|top| is_any(top, kinds) && words.contains(field(top, "name")) && !is_ambiguous(top))
}
