//! `trace hosts`: what each host of a run drew from the seed.

use std::io::Write;

use serde_json::json;
use tidelock_protocol::world::lifecycle::{Absence, Leaving};
use tidelock_protocol::world::{Conditions, World};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_runner::Recipe;
use tidelock_scenario::HostDraws;
use tidelock_trace::Run;
use tidelock_untrusted::{Escaped, aligned};

use crate::error::Result;
use crate::{allocator, output};

const HEADINGS: [&str; 13] = [
    "host", "address", "region", "latency", "up", "down", "jitter", "loss", "NAT", "behind",
    "IPv6", "version", "away",
];

struct Host<'a> {
    world: World<'a>,
    id: HostId,
    draws: &'a HostDraws,
}

/// With no `hosts`, it lists all.
pub fn show(run: &Run, hosts: &[HostId], is_json: bool) -> Result<()> {
    allocator::limit_for(run.folder());
    let (recipe, world) = (Recipe::of(run)?, run.world());
    let draws = recipe.scenario.draws_of_hosts(recipe.seed)?;
    let all = world.hosts().zip(&draws).map(|(id, draws)| Host { world, id, draws });
    let chosen = all.filter(|host| hosts.is_empty() || hosts.contains(&host.id));
    output::print(|out| {
        if !is_json {
            return Ok(write_table(Vec::from_iter(chosen.map(|host| host.cells())), out)?);
        }
        for host in chosen {
            writeln!(out, "{}", host.json())?;
        }
        Ok(())
    })
}

impl Host<'_> {
    fn link(&self) -> Conditions {
        self.world.timeline(self.id).next().expect("a timeline begins at time zero")
    }

    fn behind(&self) -> Option<&str> {
        self.world.gateway(self.id).map(|nat| self.world.name(nat))
    }

    fn json(&self) -> serde_json::Value {
        let (Conditions { link, latency, jitter, loss, .. }, draws) = (self.link(), self.draws);
        let place =
            draws.place.as_deref().map(|place| place.split_once('/').unwrap_or((place, place)));
        json!({
            "host": self.world.name(self.id),
            "address": self.world.ipv4(self.id),
            "region": place.map(|(region, _)| region),
            "site": place.map(|(_, site)| site),
            "node": draws.node,
            "latency_ns": latency.as_nanos(),
            "up_bits_per_second": link.up_bits_per_second,
            "down_bits_per_second": link.down_bits_per_second,
            "jitter_ns": jitter.as_nanos(),
            "loss": f64::from(loss.0) / 1e9,
            "own_nat": draws.own_nat.map(|kind| kind.to_string()),
            "behind": self.behind(),
            "version": draws.version,
            "ipv6": !draws.lacks_ipv6,
            "absences": Vec::from_iter(draws.absences.iter().map(|absence| json!({
                "from_ns": absence.from,
                "until_ns": (absence.until < Instant::NEVER).then_some(absence.until),
                "leave": if absence.leaving == Leaving::Crash { "crash" } else { "stop" },
                "new_identity": absence.renews_identity,
            }))),
        })
    }

    /// A cell is empty if the host has no such thing.
    fn cells(&self) -> [String; HEADINGS.len()] {
        let (Conditions { link, latency, jitter, loss, .. }, draws) = (self.link(), self.draws);
        let time = |span: Span| {
            (span > Span::ZERO).then(|| format!("{:.3}ms", span.as_nanos() as f64 / 1e6))
        };
        let rate = |bits: u64| Some(format!("{:.3}Mbit", bits as f64 / 1e6));
        [
            Some(self.world.name(self.id).into()),
            Some(self.world.ipv4(self.id).to_string()),
            draws.place.clone().or(draws.node.map(|node| format!("node {node}"))),
            time(latency),
            rate(link.up_bits_per_second),
            rate(link.down_bits_per_second),
            time(jitter),
            (loss.0 > 0).then(|| format!("{:.3}%", f64::from(loss.0) / 1e7)),
            draws.own_nat.map(|kind| kind.to_string()),
            self.behind().map(Into::into),
            draws.lacks_ipv6.then(|| "none".into()),
            draws.version.clone(),
            Some(Vec::from_iter(draws.absences.iter().map(describe)).join(" ")),
        ]
        .map(|cell: Option<String>| Escaped::field(cell.unwrap_or_default()).to_string())
    }
}

fn describe(absence: &Absence) -> String {
    let time = |at: Instant| format!("{:.1}s", at.as_nanos() as f64 / 1e9);
    let until = if absence.until < Instant::NEVER { time(absence.until) } else { String::new() };
    format!("{}..{until}{}", time(absence.from), if absence.renews_identity { "(new)" } else { "" })
}

/// Leaves out the columns that are empty for all.
fn write_table(rows: Vec<[String; HEADINGS.len()]>, out: &mut dyn Write) -> std::io::Result<()> {
    let is_used = |&column: &usize| rows.iter().any(|row| !row[column].is_empty());
    let columns = Vec::from_iter((0..HEADINGS.len()).filter(is_used));
    let shown = |row: &[String; HEADINGS.len()]| {
        let cell =
            |&column: &usize| if row[column].is_empty() { "-" } else { &row[column] }.to_owned();
        Vec::from_iter(columns.iter().map(cell))
    };
    let rows = Vec::from_iter([&HEADINGS.map(String::from)].into_iter().chain(&rows).map(shown));
    write!(out, "{}", aligned(&rows, usize::MAX))
}
