//! Builds the shim. That takes a Cargo of its own: the shim needs another Cargo profile, and must not
//! share `std` features with the rest of the workspace.
//!
//! The compiler is guided by a committed [`Profile`] of which branches the shim takes. That changes
//! only its speed. `cargo xtask pgo` makes the profile, with a build that has counters.

mod cache;
mod profile;
mod shim;
mod sources;
mod wrapper;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, io};

use crate::profile::Fit;
pub use crate::profile::Profile;
pub use crate::shim::Shim;
pub use crate::sources::Sources;
pub use crate::wrapper::run_if_called_as_wrapper;

/// In place of the user's, since `target-cpu=native` would have the shim use a guest's vector registers.
const FLAGS: [&str; 2] = [
    // All of x86-64-v3 that needs none of those.
    "-Ctarget-feature=+bmi1,+bmi2,+lzcnt,+popcnt,+movbe",
    // Joining loads of registers that were just saved one by one only stalls.
    "-Cno-vectorize-slp",
];
/// A call or a packet passes through dozens of small functions. This saves 3% of a large run.
const INLINE_MUCH: &str = "-Cllvm-args=-inline-threshold=1000";
const COUNTING_FLAGS: [&str; 5] = [
    "-Cprofile-generate",
    // The runtime needs a C library. `shim/src/counters.rs` stands in for it.
    "-Zno-profiler-runtime",
    "-Cllvm-args=-vp-static-alloc=false",
    "-Cllvm-args=-enable-name-compression=false",
    // The counters need room beside the code. They are placed before this applies.
    "-Cllvm-args=-inline-threshold=50",
];

pub struct Build<'a> {
    pub workspace: &'a Path,
    pub target: &'a Path,
}

impl Build<'_> {
    /// Where each build but the quick one leaves the shim.
    pub fn shim(&self) -> PathBuf {
        self.target.join("shim/tidelock-shim")
    }

    /// Returns the shim's path.
    fn quick(&self) -> io::Result<PathBuf> {
        run(self.cargo("quick-shim", &[]))?;
        Ok(self.target.join("quick-shim/tidelock-shim"))
    }

    fn plain(&self) -> io::Result<()> {
        run(self.cargo("shim", &[INLINE_MUCH])).map(drop)
    }

    /// The calling program must begin with [`run_if_called_as_wrapper`].
    fn guided(&self, profile: &Profile) -> io::Result<Fit> {
        let use_profile = format!("-Cprofile-use={}", profile.unpack_in(self.target)?.display());
        let flags = [INLINE_MUCH, &use_profile, "-Cllvm-args=-pgo-warn-missing-function"];
        Ok(profile.fit(&run(wrapper::wrap(self.cargo("shim", &flags))?)?))
    }

    /// The calling program must begin with [`run_if_called_as_wrapper`].
    pub fn counting(&self) -> io::Result<()> {
        let mut cargo = wrapper::wrap(self.cargo("shim", &COUNTING_FLAGS))?;
        // The counters are placed before link-time optimisation, which would double the time.
        cargo.env("CARGO_PROFILE_SHIM_LTO", "off");
        cargo.arg("--features=counting");
        run(cargo).map(drop)
    }

    fn cargo(&self, profile: &str, flags: &[&str]) -> Command {
        let mut cargo = Command::new(env::var_os("CARGO").unwrap_or("cargo".into()));
        cargo
            .args([
                "build",
                "--package=tidelock-shim",
                "--features=freestanding",
                "--profile",
                profile,
            ])
            .arg("--target-dir")
            .arg(self.target)
            .current_dir(self.workspace)
            .env("CARGO_ENCODED_RUSTFLAGS", [&FLAGS, flags].concat().join("\x1f"))
            .env_remove("CARGO_BUILD_TARGET")
            .env_remove("RUSTC_WORKSPACE_WRAPPER");
        cargo
    }
}

/// Returns what Cargo said.
fn run(mut cargo: Command) -> io::Result<String> {
    let output = cargo.output()?;
    let said = String::from_utf8_lossy(&output.stderr).into_owned();
    if output.status.success() { Ok(said) } else { Err(io::Error::other(said)) }
}
