//! A process's `container`, for one host.

use std::num::NonZeroU32;

use tidelock_protocol::world::container::{
    Container, ContainerProbe, GuardedPeers, Privileges, ProbeAction, ProbeRole, ProbeRules,
};
use tidelock_protocol::{HostId, Span};

use crate::command::Commands;
use crate::document::container::{self as written, OpenPorts, Probe, ProbeKind};
use crate::document::units::Time;
use crate::document::{Located, Process, Signal};
use crate::error::{Mistake, Result};
use crate::files;
use crate::hosts::HostInstance;
use crate::placeholders::Filler;

/// The first two are the kubelet's defaults, and the third is Docker's.
const GRACE: Span = Span::from_secs(30);
const PERIOD: Span = Span::from_secs(10);
const FIRST_PERIOD: Span = Span::from_secs(5);
const MAX_GRPC_SERVICE_BYTES: usize = 120;

impl Commands<'_> {
    /// Returns the process's `container` with its placeholders filled in, and each text then `finished`.
    pub fn filled_container(
        &self,
        process: &Process,
        finished: fn(&str) -> String,
    ) -> Result<Option<written::Container>> {
        let Some(Located { mut value, bytes }) = process.container.clone() else { return Ok(None) };
        let of_probes = value.probes.iter_mut().flat_map(|probe| {
            let Probe { run, get, headers, grpc, .. } = &mut probe.value;
            run.iter_mut().flatten().chain(get).chain(headers).chain(grpc)
        });
        let paths = [
            &mut value.without,
            &mut value.read_only,
            &mut value.nocopy,
            &mut value.writable,
            &mut value.renewed,
        ];
        let filler = Filler::new(&self.scenario.hosts, self.host, &bytes);
        let fill = |text: &str| filler.text(text).map(|text| finished(&text));
        for text in paths.into_iter().flatten().chain(of_probes) {
            *text = fill(text)?;
        }
        let mounts = value.mounts.iter().map(|(path, source)| Ok((fill(path)?, fill(source)?)));
        value.mounts = mounts.collect::<Result<_>>()?;
        for path in value.mounts.iter().flat_map(|(path, source)| [path, source]) {
            files::check_path(path, &bytes)?;
            if !path.starts_with('/') {
                return Err(Mistake::new(
                    bytes,
                    "`mounts` has absolute paths",
                    "begin each with `/`",
                ));
            }
        }
        Ok(Some(value))
    }

    /// `shrink` lists a group's members one by one, and may leave out any of them.
    fn members_of(&self, group: &str) -> Vec<HostId> {
        let all = (0..).map(HostId).zip(&self.scenario.hosts.all);
        let is_named = |host: &HostInstance| host.group() == group || host.name == group;
        let is_whole = all.clone().any(|(_, host)| is_named(host));
        let is_numbered =
            |name: &str| name.strip_prefix(group).is_some_and(|rest| rest.parse::<u32>().is_ok());
        let members =
            all.filter(|(_, host)| if is_whole { is_named(host) } else { is_numbered(&host.name) });
        members.map(|(id, _)| id).collect()
    }

    pub fn container(&self, process: &Process) -> Result<Option<Box<Container>>> {
        let Some(written) = self.filled_container(process, str::to_owned)? else { return Ok(None) };
        let planned = |probe| Ok(ContainerProbe { action: action(probe)?, rules: rules(probe)? });
        let mut probes = written.probes.iter().map(planned).collect::<Result<Vec<_>>>()?;
        probes.sort_by_key(|probe| probe.rules.role);
        let guarded = |OpenPorts { group, name_server, tcp, udp, .. }: &OpenPorts| GuardedPeers {
            hosts: (*name_server != Some(true))
                .then(|| group.iter().flat_map(|group| self.members_of(group)).collect()),
            tcp: tcp.clone(),
            udp: udp.clone(),
        };
        let is_own = |entry: &&OpenPorts| entry.from.iter().all(|name| *name == self.host.name);
        Ok(Some(Box::new(Container {
            probes,
            privileges: privileges(&written)?,
            guarded_peers: written.network_policy.iter().filter(is_own).map(guarded).collect(),
            is_main: written.main == Some(true),
            is_init: written.pid_1 == Some(true),
            memory_limit_bytes: written.memory_limit.map(|size| size.0),
            cpu_max: written.cpu_max,
            backs_off: written.back_off == Some(true),
            renewed: written.renewed,
            pids_limit: written.pids_limit,
            networks: written.networks,
            stop_signal: written.stop_signal.unwrap_or(Signal::TERMINATE).0,
            grace: written.grace.map_or(GRACE, Time::span),
            creation_time: written.creation_time.map_or(Span::ZERO, Time::span),
            retries: written.retries,
            without: written.without,
            mounts: written.mounts.into_iter().collect(),
            read_only: written.read_only,
            writable: written.writable,
            nocopy: written.nocopy,
            tenant: crate::tenants::of(self.host.written(&self.scenario.document), process),
        })))
    }
}

fn privileges(container: &written::Container) -> Result<Privileges> {
    let bits = |text: &Located<String>| {
        let mistake =
            |_| text.mistake("this is no set of capabilities", "write one such as a80425fb");
        u64::from_str_radix(text, 16).map_err(mistake)
    };
    let limits = container.ulimits.iter();
    Ok(Privileges {
        dropped_capabilities: !container.capabilities.as_ref().map_or(Ok(u64::MAX), bits)?,
        has_no_new_privileges: container.no_new_privileges == Some(true),
        has_default_profile: container.default_seccomp == Some(true),
        limits: limits
            .map(|(&resource, both)| (resource as u32, both.map(i64::cast_unsigned)))
            .collect(),
    })
}

fn action(probe: &Located<Probe>) -> Result<ProbeAction> {
    let Probe { run, port, get, headers, curl, grpc, .. } = probe.value.clone();
    let is_hook = matches!(probe.kind, ProbeKind::PostStart | ProbeKind::PreStop);
    match (run, port, get, grpc) {
        (None, None, None, None) if let Some(text) = &probe.unsupported => {
            Ok(ProbeAction::Unsupported(text.clone()))
        }
        (None, None, None, None) if is_hook && probe.delay.is_some() => Ok(ProbeAction::Nothing),
        (Some(words), None, None, None) if !words.is_empty() => Ok(ProbeAction::Run(words)),
        (None, Some(port), None, None) => Ok(ProbeAction::Connect { port }),
        (None, Some(port), Some(path), None) => Ok(ProbeAction::Get { port, path, headers, curl }),
        (None, Some(port), None, Some(service)) if service.len() <= MAX_GRPC_SERVICE_BYTES => {
            Ok(ProbeAction::Grpc { port, service })
        }
        _ => {
            let help =
                "give it a command in `run`, or a `port` and perhaps `get` or a short `grpc`";
            Err(probe.mistake("a probe does exactly one thing", help))
        }
    }
}

fn rules(probe: &Located<Probe>) -> Result<ProbeRules> {
    if [probe.every, probe.first_every, probe.timeout].contains(&Some(Time(0))) {
        let help = "give a time, such as `1s`";
        return Err(probe.mistake("a probe's period and timeout can't be zero", help));
    }
    Ok(ProbeRules {
        role: match probe.kind {
            ProbeKind::PostStart => ProbeRole::PostStart,
            ProbeKind::Startup => ProbeRole::Startup,
            ProbeKind::Readiness => ProbeRole::Readiness,
            ProbeKind::Liveness => ProbeRole::Liveness,
            ProbeKind::PreStop => ProbeRole::PreStop,
            ProbeKind::Health => ProbeRole::Health,
        },
        delay: probe.delay.map_or(Span::ZERO, Time::span),
        period: probe.every.map_or(PERIOD, Time::span),
        first_period: probe.first_every.map_or(FIRST_PERIOD, Time::span),
        timeout: probe.timeout.map_or(Span::MAX, Time::span),
        failures: probe.failures.map_or(1, NonZeroU32::get),
        successes: probe.successes.map_or(1, NonZeroU32::get),
    })
}
