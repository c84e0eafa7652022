//! Stands between Cargo and `rustc`, so that the shim's functions keep their names.
//!
//! A profile finds a function by its mangled name, which holds a hash of Cargo's `-C metadata`. That
//! changes with a crate's version, its features, its debug level and all of its dependencies, and any
//! such change would lose the whole profile. So we put the crate's name in its place.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{env, io};

const IS_WRAPPER: &str = "TIDELOCK_RUSTC_WRAPPER";

/// Has `cargo` call the present program in place of `rustc`.
pub(crate) fn wrap(mut cargo: Command) -> io::Result<Command> {
    cargo.env("RUSTC_WRAPPER", env::current_exe()?).env(IS_WRAPPER, "1");
    // An incremental build divides a crate in another way, and names the parts.
    cargo.env("CARGO_INCREMENTAL", "0");
    Ok(cargo)
}

/// Becomes `rustc` if Cargo has called this program as its wrapper. Otherwise it does nothing.
pub fn run_if_called_as_wrapper() {
    if env::var_os(IS_WRAPPER).is_none() {
        return;
    }
    let mut arguments = env::args_os().skip(1);
    let mut rustc = Command::new(arguments.next().expect("Cargo names the compiler"));
    let mut arguments: Vec<OsString> = arguments.collect();
    let starts_with = |argument: &OsString, start| argument.to_string_lossy().starts_with(start);
    // Build scripts and macros always unwind. They are no part of the shim, and need no profile.
    if arguments.iter().any(|argument| argument == "panic=abort") {
        for argument in arguments.iter_mut().filter(|it| starts_with(it, "metadata=")) {
            *argument = format!("metadata={}", stable_name()).into();
        }
        arguments.push("-Csymbol-mangling-version=v0".into());
    } else {
        arguments.retain(|it| !starts_with(it, "-Cprofile-") && !starts_with(it, "-Z"));
    }
    if arguments.iter().any(|argument| starts_with(argument, "-Z")) {
        rustc.env("RUSTC_BOOTSTRAP", "1");
    }
    panic!("can't start the compiler: {}", rustc.args(arguments).exec());
}

/// Two releases of somebody else's crate may both be in the build, unless they are compatible.
fn stable_name() -> String {
    let package = |what| env::var(format!("CARGO_PKG_{what}")).unwrap_or_default();
    match (package("NAME"), package("VERSION_MAJOR")) {
        (name, _) if name.starts_with("tidelock") => name,
        (name, major) if major == "0" => format!("{name}-0.{}", package("VERSION_MINOR")),
        (name, major) => format!("{name}-{major}"),
    }
}
