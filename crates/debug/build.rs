//! Builds the library that gdb is started with.

use std::env;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=preload.rs");
    let variable = |name| env::var(name).expect("Cargo sets it");
    let mut rustc = Command::new(variable("RUSTC"));
    rustc.args(["preload.rs", "--edition=2024", "--crate-type=cdylib", "-Copt-level=2"]);
    rustc.args(["-Cpanic=abort", "-Ccodegen-units=1", "-Cstrip=symbols"]);
    rustc.args(["-Ctarget-feature=-crt-static", "--target", &variable("TARGET")]);
    // Before glibc 2.34 a wrapper of gdb may have no `dlsym` without this.
    if variable("CARGO_CFG_TARGET_ENV") == "gnu" {
        rustc.arg("-Clink-arg=-Wl,--no-as-needed,-l:libdl.so.2");
    }
    let status = rustc.args(["--out-dir", &variable("OUT_DIR")]).status();
    assert!(status.is_ok_and(|it| it.success()), "the library for gdb did not build");
}
