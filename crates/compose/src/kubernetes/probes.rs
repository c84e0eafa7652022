//! A container's probes and its hooks, with the kubelet's defaults filled in.
//!
//! As for the kubelet, a probe's `$(VAR)` knows only a `value` in `env`, and a redirect to the pod's own address is followed.
//! A redirect to HTTPS needs curl in the image, or it stops the run with `UnsupportedProbe`.

use serde_json::{Value, json};
use tidelock_protocol::world::container::curl_words;

use super::container::Translator;
use super::environment::{ADDRESS, as_written, expand_all, spell, spell_all};
use super::workload::Workload;
use crate::tree::{Keys, Take};
use crate::{Error, Result};

/// The key of each in a manifest, and its type in a scenario.
const PROBES: [(&str, &str); 3] =
    [("startupProbe", "startup"), ("readinessProbe", "readiness"), ("livenessProbe", "liveness")];
const PERIOD_S: u32 = 10;
const TIMEOUT_S: u32 = 1;
const FAILURE_THRESHOLD: u32 = 3;

/// Returns how many seconds of `initialDelaySeconds` the slowest workload waits through.
pub fn longest_delays_s(workloads: &[Workload]) -> u64 {
    let of_workload = |workload: &Workload| {
        let probes = workload
            .containers
            .iter()
            .flat_map(|container| PROBES.map(|(key, _)| container.keys.get(key)));
        let delays =
            probes.filter_map(|probe| probe?["initialDelaySeconds"].as_str()?.parse::<u32>().ok());
        let turns = if workload.is_ordered { workload.count } else { 1 };
        Some(u64::from(delays.max()?) * u64::from(turns))
    };
    workloads.iter().filter_map(of_workload).max().unwrap_or(0)
}

impl Translator<'_, '_> {
    pub(super) fn probes(&mut self) -> Result<Vec<Value>> {
        let mut all = self.hooks()?;
        for (key, kind) in PROBES {
            let written = self.keys.take_mapping(key)?;
            if !written.is_empty() {
                all.push(self.probe(key, kind, written).map_err(|error| error.within(key))?);
            }
        }
        Ok(all)
    }

    fn hooks(&mut self) -> Result<Vec<Value>> {
        let (mut written, mut all) = (self.keys.take_mapping("lifecycle")?, Vec::new());
        for (key, kind) in [("postStart", "post_start"), ("preStop", "pre_stop")] {
            let handler = Some(written.take_mapping(key)?).filter(|keys| !keys.is_empty());
            let Some(handler) = handler else { continue };
            let earlier = std::mem::take(&mut self.report.refusals);
            let hook = self.hook(key, handler);
            let refused = std::mem::replace(&mut self.report.refusals, earlier);
            let problem = hook.as_ref().err().map(Error::to_string);
            if let (Some(reason), "preStop") = (problem.iter().chain(refused.values()).next(), key)
            {
                all.push(self.report.omissions.stop_hook(&self.container.title, key, reason));
                continue;
            }
            self.report.refusals.extend(refused);
            let mut hook = hook.map_err(|error| error.within(key))?;
            hook["type"] = json!(kind);
            all.push(hook);
        }
        self.report.omissions.used_leftovers(&self.container.title, "lifecycle.", written);
        Ok(all)
    }

    /// The kubelet puts no variables into a hook's command.
    fn hook(&mut self, key: &str, mut handler: Keys) -> Result<Value> {
        let command = handler.take_mapping("exec")?.take_texts("command")?;
        match handler.take_mapping("sleep")?.take_number("seconds")? {
            Some(seconds) => Ok(json!({ "delay": format!("{seconds}s") })),
            None if command.is_empty() => self.action(key, &mut handler),
            None => Ok(json!({ "run": spell_all(&command)? })),
        }
    }

    fn probe(&mut self, key: &str, kind: &str, mut written: Keys) -> Result<Value> {
        let mut probe = self.action(key, &mut written)?;
        let mut number =
            |key| Ok::<_, Error>(written.take_number(key)?.filter(|&number| number > 0));
        let time = |seconds: u32| format!("{seconds}s");
        probe["type"] = json!(kind);
        probe["delay"] = json!(number("initialDelaySeconds")?.map(time));
        probe["every"] = json!(time(number("periodSeconds")?.unwrap_or(PERIOD_S)));
        probe["timeout"] = json!(time(number("timeoutSeconds")?.unwrap_or(TIMEOUT_S)));
        probe["failures"] = json!(number("failureThreshold")?.unwrap_or(FAILURE_THRESHOLD));
        probe["successes"] = json!(number("successThreshold")?);
        self.report.omissions.used_leftovers(&self.container.title, &format!("{key}."), written);
        Ok(probe)
    }

    fn action(&mut self, key: &str, probe: &mut Keys) -> Result<Value> {
        let mut kinds = ["exec", "httpGet", "tcpSocket", "grpc"].into_iter();
        let kind = kinds.find(|kind| probe.get(*kind).is_some_and(Value::is_object));
        let kind =
            kind.ok_or_else(|| Error::new("it has no `exec`, `httpGet`, `tcpSocket` or `grpc`"))?;
        let (mut action, part) =
            (probe.take_mapping(kind)?, format!("{}/{key}", self.container.title));
        if kind == "exec" {
            let words = expand_all(&action.take_texts("command")?, &as_written(self.container)?);
            return Ok(json!({ "run": spell_all(&words)? }));
        }
        if action.take_text("host")?.is_some_and(|host| !host.is_empty()) {
            self.report.refuse(&format!("{part}.host"), "a probe connects to its pod's address");
        }
        let port = action.take_required("port")?;
        let unknown = || Error::new(format!("there is no port `{port}`"));
        let port = self.container.port(&port, "tcp").ok_or_else(unknown)?;
        match kind {
            "httpGet" => self.request(&part, port, action),
            "grpc" => {
                let service = spell(&action.take_text("service")?.unwrap_or_default())?;
                Ok(json!({ "port": port, "grpc": service }))
            }
            _ => Ok(json!({ "port": port })),
        }
    }

    fn request(&mut self, part: &str, port: u32, mut get: Keys) -> Result<Value> {
        let header = |mut header: Keys| {
            let (name, value) = (header.take_required("name")?, header.take_text("value")?);
            spell(&format!("{name}: {}", value.unwrap_or_default()))
        };
        let headers = get.take_mappings("httpHeaders")?.into_iter().map(header);
        let headers = headers.collect::<Result<Vec<_>>>()?;
        let path = get.take_text("path")?.unwrap_or_default().replace(' ', "%20");
        let path = format!("/{}", path.strip_prefix('/').unwrap_or(&path));
        if get.take("scheme") != "HTTPS" {
            return Ok(
                json!({ "port": port, "get": spell(&path)?, "headers": headers, "curl": self.image.tool("curl") }),
            );
        }
        let Some(curl) = self.image.tool("curl") else {
            let reason = "only the image's curl could make this request, and it has none; without HTTPS, a connection counts";
            self.report.refuse(&format!("{part}.HTTPS"), reason);
            return Ok(json!({ "port": port }));
        };
        let url = spell(&format!("https://{ADDRESS}:{port}{path}"))?;
        Ok(json!({ "run": curl_words(curl, url, headers) }))
    }
}
