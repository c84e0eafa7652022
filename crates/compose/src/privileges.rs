//! The capabilities that a runtime leaves to a container.

use rustix::thread::CapabilitySet;

use crate::{Error, Result};

/// The fourteen that Docker and containerd give, from `CHOWN` to `SETFCAP`.
const DEFAULT: u64 = 0xa804_25fb;

/// They differ where one list adds what the other drops.
pub enum Runtime {
    Docker,
    Containerd,
}

/// Returns the container's `capabilities`.
pub fn capabilities(runtime: Runtime, added: &[String], dropped: &[String]) -> Result<String> {
    let is_all = |name: &String| name.eq_ignore_ascii_case("ALL");
    let bits = |names: &[String]| -> Result<u64> {
        names.iter().filter(|name| !is_all(name)).try_fold(0, |bits, name| {
            let own = CapabilitySet::from_name(name.to_uppercase().trim_start_matches("CAP_"));
            Ok(bits | own.ok_or_else(|| Error::new(format!("`{name}` is no capability")))?.bits())
        })
    };
    let (adds_all, drops_all) = (added.iter().any(is_all), dropped.iter().any(is_all));
    let (added, dropped) = (bits(added)?, bits(dropped)?);
    let set = match (runtime, adds_all, drops_all) {
        (Runtime::Containerd, _, true) => added & !dropped,
        (_, true, _) => !dropped,
        (Runtime::Containerd, ..) => (DEFAULT | added) & !dropped,
        (Runtime::Docker, _, true) => added,
        (Runtime::Docker, ..) => DEFAULT & !dropped | added,
    };
    Ok(format!("{set:x}"))
}
