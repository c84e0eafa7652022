//! A container's variables: ConfigMaps, Secrets, the downward API and `$(VAR)`.
//!
//! All the pods of a workload are translated at once. What differs between them is written as one of
//! Unicode's noncharacters, which becomes a placeholder only after the text around it has been escaped.

use std::collections::BTreeMap;

use serde_json::Value;
use tidelock_scenario::escape_placeholders;

use super::Cluster;
use super::objects::as_text;
use super::workload::{COMPLETION_INDEX, Container, Workload};
use crate::settings::size_text;
use crate::tree::{Keys, Take};
use crate::{Error, Result};

/// The first noncharacters stand for a scenario's own placeholders of the current addresses.
pub const INDEX: char = '\u{fde0}';
pub const ADDRESS: char = '\u{fde1}';

pub type Variables = BTreeMap<String, String>;

/// Returns what a scenario must say for each pod to get its own `text`.
pub fn spell(text: &str) -> Result<String> {
    fill_in(&escape_placeholders(text))
}

pub fn spell_all<'a>(texts: impl IntoIterator<Item = &'a String>) -> Result<Vec<String>> {
    texts.into_iter().map(|text| spell(text)).collect()
}

/// As [`spell`], for a text that is escaped already.
pub fn fill_in(escaped: &str) -> Result<String> {
    // A scenario leaves a placeholder alone after `$`, `%` or `{`, and between doubled braces.
    let is_hidden = |(place, _): (usize, &str)| {
        let line = escaped[..place].rsplit('\n').next().unwrap_or_default();
        line.ends_with(['$', '%', '{']) || line.rfind("{{") > line.rfind("}}")
    };
    let spelt = escaped.replace(INDEX, "{index}").replace(ADDRESS, "{address}");
    match escaped.match_indices([INDEX, ADDRESS]).any(is_hidden) {
        true => Err(Error::new(format!(
            "a scenario can't fill in the pod's name or address in `{spelt}`"
        ))),
        false => Ok(spelt),
    }
}

/// Replaces each `$(NAME)` that is defined, and `$$` by `$`.
pub fn expand(text: &str, variables: &Variables) -> String {
    let (mut done, mut rest) = (String::new(), text);
    while let Some((before, after)) = rest.split_once('$') {
        done += before;
        rest = match after.strip_prefix('(').and_then(|inside| inside.split_once(')')) {
            Some((name, tail)) => {
                done += variables.get(name).unwrap_or(&format!("$({name})"));
                tail
            }
            None => {
                done.push('$');
                after.strip_prefix('$').unwrap_or(after)
            }
        };
    }
    done + rest
}

pub fn expand_all(words: &[String], variables: &Variables) -> Vec<String> {
    words.iter().map(|word| expand(word, variables)).collect()
}

/// Returns all that `$(VAR)` knows in a probe, as in the kubelet's `ExpandContainerCommandOnlyStatic`: the entries
/// of `env`, each with its `value` unexpanded. So one with `valueFrom` is empty.
pub fn as_written(container: &Container) -> Result<Variables> {
    let mut all = Variables::new();
    for mut entry in container.keys.clone().take_mappings("env")? {
        all.insert(entry.take_required("name")?, entry.take_text("value")?.unwrap_or_default());
    }
    Ok(all)
}

/// Returns the variables that the kubelet gives, which are all that `$(VAR)` knows in a command. `keys` are those
/// that are left of `container`.
pub fn variables(
    keys: &mut Keys,
    container: &Container,
    workload: &Workload,
    cluster: &Cluster,
) -> Result<Variables> {
    let mut all = Variables::new();
    if workload.spec.get("enableServiceLinks").is_none_or(|flag| flag != "false") {
        all.extend(cluster.services.iter().flat_map(|service| service.links(workload)));
    }
    if workload.annotations.contains_key(COMPLETION_INDEX) {
        all.insert("JOB_COMPLETION_INDEX".into(), INDEX.into());
    }
    let text = |key: &str, bytes: &[u8]| {
        as_text(bytes)
            .ok_or_else(|| Error::new(format!("`{key}` is no text, and so can't be a variable")))
    };
    for mut source in keys.take_mappings("envFrom")? {
        let prefix = source.take_text("prefix")?.unwrap_or_default();
        let (kind, mut reference) = only_entry(source)?;
        for (key, bytes) in
            cluster.stores.entries(store_kind(&kind)?, workload, &mut reference, &[])?
        {
            all.insert(format!("{prefix}{key}"), text(&key, &bytes)?);
        }
    }
    for mut entry in keys.take_mappings("env")? {
        let (name, source) = (entry.take_required("name")?, entry.take_mapping("valueFrom")?);
        let value = if source.is_empty() {
            Some(expand(&entry.take_text("value")?.unwrap_or_default(), &all))
        } else if source.contains_key("fieldRef") || source.contains_key("resourceFieldRef") {
            Some(downward(source, container, workload).map_err(|error| error.within(&name))?)
        } else {
            let (kind, mut reference) = only_entry(source)?;
            let wanted = [reference.take_required("key")?];
            let entries =
                cluster.stores.entries(store_kind(&kind)?, workload, &mut reference, &wanted)?;
            entries.get(&wanted[0]).map(|bytes| text(&name, bytes)).transpose()?
        };
        all.extend(value.map(|value| (name, value)));
    }
    Ok(all)
}

fn store_kind(reference: &str) -> Result<&'static str> {
    match reference {
        "configMapRef" | "configMapKeyRef" => Ok("ConfigMap"),
        "secretRef" | "secretKeyRef" => Ok("Secret"),
        other => Err(Error::new(format!("a scenario can't take a variable from `{other}`"))),
    }
}

/// Kubernetes writes a choice as a mapping with one key. Returns that key, and its settings.
pub fn only_entry(mut choice: Keys) -> Result<(String, Keys)> {
    if choice.len() > 1 {
        choice.retain(|_, settings| !settings.is_null());
    }
    let names = Vec::from_iter(choice.keys().cloned());
    match &names[..] {
        [name] => Ok((name.clone(), choice.take_mapping(name)?)),
        _ => Err(Error::new(format!("exactly one source belongs where [{}] is", names.join(", ")))),
    }
}

/// Returns the value of the `fieldRef` or the `resourceFieldRef` in `source`.
pub fn downward(mut source: Keys, container: &Container, workload: &Workload) -> Result<String> {
    if !source.contains_key("fieldRef") {
        return resource(source.take_mapping("resourceFieldRef")?, container, workload);
    }
    let path = source.take_mapping("fieldRef")?.take_required("fieldPath")?;
    let subscripted = path.strip_suffix("']").and_then(|path| path.split_once("['"));
    let of = |all: &Keys| match subscripted {
        Some((_, key)) => all.get(key).and_then(Value::as_str).unwrap_or_default().into(),
        None => Vec::from_iter(all.iter().map(|(key, value)| format!("{key}={value}"))).join("\n"),
    };
    Ok(match subscripted.map_or(&*path, |(field, _)| field) {
        "metadata.name" | "spec.nodeName" => workload.pod_name.clone(),
        "metadata.namespace" => workload.namespace.clone(),
        "metadata.uid" => format!("{}-{INDEX}", workload.host),
        "metadata.labels" => of(&workload.labels),
        "metadata.annotations" => of(&workload.annotations),
        "spec.serviceAccountName" => workload
            .spec
            .get("serviceAccountName")
            .and_then(Value::as_str)
            .unwrap_or("default")
            .into(),
        "status.podIP" | "status.podIPs" | "status.hostIP" | "status.hostIPs" => ADDRESS.into(),
        _ => return Err(Error::new(format!("the downward API has no field `{path}`"))),
    })
}

fn resource(mut reference: Keys, own: &Container, workload: &Workload) -> Result<String> {
    let title = reference
        .take_text("containerName")?
        .map_or(own.title.clone(), |name| format!("{}/{name}", workload.host));
    let container = workload.containers.iter().find(|container| container.title == title);
    let container =
        container.ok_or_else(|| Error::new(format!("there is no container {title}")))?;
    let field = reference.take_required("resource")?;
    let (bound, name) = field.split_once('.').unwrap_or_default();
    let resources = container.keys.get("resources").unwrap_or(&Value::Null);
    let written = resources[bound][name].as_str().or(resources["limits"][name].as_str());
    let written = written.or((bound == "requests").then_some("0")).ok_or_else(|| {
        Error::new(format!("`{field}` would be the size of a node"))
            .help("give the container that limit")
    })?;
    let divisor = thousandths(
        &reference.take_text("divisor")?.filter(|text| text != "0").unwrap_or("1".into()),
    )?;
    Ok(thousandths(written)?.div_ceil(divisor.max(1)).to_string())
}

/// Returns a limit as a scenario writes it. Zero is none.
pub fn size_of_quantity(quantity: Option<&str>) -> Result<Option<String>> {
    let limit = quantity.filter(|text| !text.is_empty()).map(thousandths).transpose()?;
    Ok(limit.filter(|&limit| limit > 0).map(|limit| size_text(limit.div_ceil(1000) as u64)))
}

/// Reads a quantity such as `250m` or `1.5Gi`.
pub fn thousandths(quantity: &str) -> Result<u128> {
    let number = quantity.trim_end_matches(char::is_alphabetic);
    let power = |units: &[&str], base: f64| {
        let place = units.iter().position(|unit| *unit == &quantity[number.len()..])?;
        Some(base.powi(place as i32))
    };
    let binary =
        power(&["", "Ki", "Mi", "Gi", "Ti", "Pi", "Ei"], 1024.0).map(|scale| scale * 1000.0);
    match (
        number.parse::<f64>(),
        binary.or(power(&["m", "", "k", "M", "G", "T", "P", "E"], 1000.0)),
    ) {
        (Ok(number), Some(scale)) => Ok((number * scale).round() as u128),
        _ => Err(Error::new(format!("`{quantity}` is no quantity"))),
    }
}

#[test]
fn references_and_quantities_mean_what_they_do_to_the_kubelet() {
    let variables = Variables::from([("A".into(), "$(B)".into()), ("B".into(), "b".into())]);
    assert_eq!(expand("$(A) $$(B) $$$(B) $(C) $B $(B $", &variables), "$(B) $(B) $b $(C) $B $(B $");
    assert_eq!(
        ["250m", "0.1", "1.5Ki", "1e3", "2x"].map(|text| thousandths(text).ok()),
        [Some(250), Some(100), Some(1_536_000), Some(1_000_000), None]
    );
    assert_eq!(thousandths("8Ei").unwrap(), 1000 << 63);
    assert_eq!(thousandths("1P").unwrap(), 10_u128.pow(18));
    assert_eq!(spell(&format!("{{name}} a-{INDEX}")).unwrap(), "{{name}} a-{index}");
    assert!(spell(&format!("{{name:a-{INDEX}}}")).is_err());
}
