//! Builds the guest. Its bytes decide digests, so no profile and no flag of the user's has a say in them.

use std::env;
use std::process::Command;

const FLAGS: [&str; 7] = [
    "--edition=2024",
    "--target=x86_64-unknown-linux-gnu",
    "--cfg=guest",
    "-Cpanic=abort",
    "-Copt-level=z",
    "-Ccodegen-units=1",
    "-Crelocation-model=pie",
];
/// It needs no C library and no loader, and runs at any address, as a pack requires.
const LINK_FLAGS: [&str; 4] = [
    "-Clto=fat",
    "-Cstrip=symbols",
    "-Ctarget-feature=+crt-static",
    "-Clink-args=-nostartfiles -nostdlib -Wl,--build-id=none,-z,norelro",
];

fn main() {
    println!("cargo::rerun-if-changed=src");
    println!("cargo::rustc-check-cfg=cfg(guest)");
    let out = env::var("OUT_DIR").expect("Cargo sets it");
    let library = format!("{out}/libtidelock_composer.rlib");
    compile(&["src/lib.rs", "--crate-type=rlib", "--crate-name=tidelock_composer", "-o", &library]);
    let (library, program) = (format!("tidelock_composer={library}"), format!("{out}/composer"));
    compile(
        &[&["src/guest/main.rs", "--extern", &library, "-o", &program], &LINK_FLAGS[..]].concat(),
    );
}

fn compile(arguments: &[&str]) {
    let mut rustc = Command::new(env::var_os("RUSTC").expect("Cargo sets it"));
    let status = rustc.args(FLAGS).args(arguments).status().expect("the compiler runs");
    assert!(status.success(), "the composer was not built");
}
