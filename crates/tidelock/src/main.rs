//! Joins the command line to the shim. Nothing else waits for the shim's build.

use tidelock_cli::Build;

static BUILD: Build = Build {
    version: concat!(env!("CARGO_PKG_VERSION"), "+", env!("SOURCES_HASH")),
    commit: env!("COMMIT"),
    shim: include_bytes!(concat!(env!("OUT_DIR"), "/shim")),
    shim_kind: env!("SHIM_KIND"),
};

pub fn main() {
    tidelock_cli::main(&BUILD);
}
