//! Scenarios as users write them, through the crate's public interface.

mod chaos;
mod churn;
mod defaults;
mod faults;
mod forks;
mod format;
mod graphs;
mod mistakes;
mod names;
mod parameters;
mod placeholders;
mod places;
mod population;
mod retired;
mod robustness;
mod round_trip;
mod variants;

use std::collections::BTreeMap;
use std::path::Path;

use tidelock_protocol::world::{self, World};
use tidelock_protocol::{Instant, Span};
use tidelock_scenario::{Error, Found, Resolved, Scenario};

fn parse(text: &str) -> Result<Scenario, Error> {
    Scenario::parse(text, Path::new("/real/folder/test.yaml"), &BTreeMap::new())
}

/// In a world where every program exists.
fn try_resolve(text: &str, seed: u64) -> Result<Resolved, Error> {
    parse(text)?.resolve(seed, |_| Found::File { executable: true })
}

fn resolve(text: &str, seed: u64) -> Resolved {
    try_resolve(text, seed).unwrap_or_else(|error| panic!("{error}"))
}

fn second(seconds: u64) -> Instant {
    Instant::ZERO + Span::from_secs(seconds)
}

fn path(world: World<'_>, source: &str, destination: &str, at_s: u64) -> world::Path {
    let [source, destination] = [source, destination].map(|name| world.resolve(name).unwrap());
    world.path(source, destination, second(at_s))
}

fn plan(world: World<'_>, name: &str) -> world::HostPlan {
    world.plan(world.resolve(name).unwrap())
}
