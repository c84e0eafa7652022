//! A fleet's servers and their clients. Keepers hold the ledger, which can't be replaced. Shelves
//! hold blobs, which can. Every member has a [`Plan`], which says where the servers are and proves
//! its [`Role`].

mod address;
pub mod audit;
mod authority;
mod certificate;
mod client;
mod disk;
mod gate;
pub mod jobs;
pub mod keeper;
mod listener;
mod local;
mod plan;
mod planner;
mod process;
mod revoking;
pub mod shelf;
mod shelves;
mod tls;
mod upload;
mod wire;

use std::sync::{Mutex, MutexGuard};

pub use crate::address::Address;
pub use crate::certificate::Certificate;
pub use crate::client::Client;
pub use crate::local::{LocalFleet, Node};
pub use crate::plan::{Credentials, KeeperSecrets, Member, Plan, Role, Server};
pub use crate::planner::{Clients, KEEPER_PORT, Layout, SHELF_PORT, Site, plan_file, write_plans};
pub use crate::process::{Process, find_program};
pub use crate::revoking::Revoker;
pub use crate::shelves::ShelfClient;

/// `BYTES` bytes from the system's generator, in hexadecimal.
pub fn random_hex<const BYTES: usize>() -> std::io::Result<String> {
    let mut bytes = [0; BYTES];
    getrandom::fill(&mut bytes).map_err(|error| std::io::Error::other(error.to_string()))?;
    Ok(bytes.iter().map(|byte| format!("{byte:02x}")).collect())
}

/// Whether [`random_hex`] could have given `text`.
fn is_hex<const BYTES: usize>(text: &str) -> bool {
    text.len() == 2 * BYTES && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("what has panicked is not used again")
}
