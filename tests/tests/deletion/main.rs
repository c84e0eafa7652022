//! The life of a fleet's stores: their list, their deletion, the retention, and the room that comes free.

mod commands;
mod oracle;
mod receipts;
mod retention;
mod skipped;
mod strays;
mod user;

use std::collections::BTreeSet;

use serde_json::Value;
use tidelock_ledger::Hash;
use tidelock_tests::fleet::{Fleet, Node, OWNER, READER};
use tidelock_tests::{Bench, Ended, alone};

fn bench() -> Bench {
    let bench = Bench::default();
    bench.write("scenario/s.yaml", alone("/usr/bin/od", "-An -N8 -tx8 /dev/urandom"));
    bench
}

/// Runs `tidelock fleet COMMAND PLAN ARGUMENTS` as the owner.
fn fleet_command(fleet: &Fleet, command: &str, arguments: &str) -> Ended {
    fleet.bench.tidelock(format!("fleet {command} {OWNER} {arguments}").trim_end())
}

fn stores(fleet: &Fleet) -> Vec<Value> {
    let listed = fleet.bench.tidelock(&format!("fleet stores {READER} --json")).expect(0);
    listed.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn names(fleet: &Fleet) -> Vec<String> {
    stores(fleet).iter().map(|store| store["name"].as_str().unwrap().into()).collect()
}

/// The blobs of which some shelf has a file.
fn shelved(fleet: &Fleet) -> BTreeSet<Hash> {
    let shelves = (0..fleet.local.shelves.len()).map(|shelf| fleet.local.disk(Node::Shelf(shelf)));
    let subfolders = shelves.flat_map(|shelf| shelf.join("blobs").read_dir().unwrap());
    let files = subfolders.flat_map(|folder| folder.unwrap().path().read_dir().unwrap());
    files.map(|file| file.unwrap().file_name().to_str().unwrap()[..64].parse().unwrap()).collect()
}

fn inputs(fleet: &Fleet, keeper: usize) -> BTreeSet<Hash> {
    let files = fleet.local.disk(Node::Keeper(keeper)).join("inputs").read_dir().unwrap();
    files.filter_map(|file| file.unwrap().file_name().to_str()?.parse().ok()).collect()
}

fn journal_bytes(fleet: &Fleet, keeper: usize) -> u64 {
    fleet.local.disk(Node::Keeper(keeper)).join("journal").metadata().unwrap().len()
}
