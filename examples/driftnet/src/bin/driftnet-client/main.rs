//! The client. It keeps traffic flowing through the network, and exits with 1 as soon as a circuit
//! stalls or a byte comes back wrong.

mod circuit;
mod directory;
mod session;

use std::net::SocketAddrV4;
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use argh::FromArgs;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::directory::Directory;
use crate::session::{Session, Verdict};

const GUARDS_TO_TRY: u32 = 30;

/// Sends cells through Driftnet's relays, and checks their echoes.
#[derive(FromArgs)]
struct Options {
    /// the address and port of the first relay; the others have the addresses that follow
    #[argh(option)]
    first_relay: SocketAddrV4,

    /// how many relays there are
    #[argh(option)]
    relays: u16,

    /// the mean time between two cells, in milliseconds
    #[argh(option, default = "125")]
    cell_gap_ms: u64,

    /// the mean life of a circuit, in milliseconds
    #[argh(option, default = "10_000")]
    circuit_life_ms: u64,

    /// how long a circuit may be quiet before it is probed, in milliseconds
    #[argh(option, default = "3_000")]
    probe_after_ms: u64,

    /// exit once this many circuits have finished through one guard, instead of going on for ever
    #[argh(option)]
    circuits: Option<u32>,
}

fn main() -> ExitCode {
    match run(&argh::from_env()) {
        Verdict::Done => ExitCode::SUCCESS,
        Verdict::Failed(reason) => {
            eprintln!("{reason}");
            ExitCode::FAILURE
        }
    }
}

fn run(options: &Options) -> Verdict {
    let Some(directory) = Directory::new(options.first_relay, options.relays) else {
        return Verdict::Failed("a circuit needs at least 3 relays".to_owned());
    };
    let mut random = SmallRng::from_os_rng();
    for _ in 0..GUARDS_TO_TRY {
        match Session::start(options, &directory, &mut random).and_then(Session::run) {
            Ok(verdict) => return verdict,
            Err(error) => println!("lost the guard: {error}"),
        }
        thread::sleep(Duration::from_secs(1));
    }
    Verdict::Failed(format!("gave up after losing {GUARDS_TO_TRY} guards"))
}
