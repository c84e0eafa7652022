//! The capabilities that a runtime leaves to a container.

use rustix::thread::CapabilitySet;

use crate::{Error, Result};

/// The fourteen that Docker and containerd give, from `CHOWN` to `SETFCAP`.
const DEFAULT: u64 = 0xa804_25fb;

/// Returns the container's `capabilities`. As in both runtimes, `ALL` counts before any single name.
pub fn capabilities(added: &[String], dropped: &[String]) -> Result<String> {
    let is_all = |name: &String| name.eq_ignore_ascii_case("ALL");
    let bits = |names: &[String]| -> Result<u64> {
        names.iter().filter(|name| !is_all(name)).try_fold(0, |bits, name| {
            let own = CapabilitySet::from_name(name.to_uppercase().trim_start_matches("CAP_"));
            Ok(bits | own.ok_or_else(|| Error::new(format!("`{name}` is no capability")))?.bits())
        })
    };
    let start = match (added.iter().any(is_all), dropped.iter().any(is_all)) {
        (_, true) => 0,
        (true, false) => u64::MAX,
        (false, false) => DEFAULT,
    };
    Ok(format!("{:x}", start & !bits(dropped)? | bits(added)?))
}
