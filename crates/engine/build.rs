//! Builds the shim, which the engine embeds.

use std::env;
use std::path::{Path, PathBuf};

use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSegment};
use tidelock_shim_build::{Build, Profile, QUICK_BUILD_VARIABLES, run_if_called_as_wrapper};

type Shim<'a> = ElfFile64<'a, Endianness>;

fn main() {
    run_if_called_as_wrapper();
    let workspace = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    for input in [
        "crates/shim",
        "crates/kernel",
        "crates/net",
        "crates/protocol",
        "crates/translate",
        "Cargo.toml",
    ] {
        println!("cargo::rerun-if-changed={}", workspace.join(input).display());
    }
    QUICK_BUILD_VARIABLES.iter().for_each(|name| println!("cargo::rerun-if-env-changed={name}"));
    // `OUT_DIR` is TARGET/PROFILE/build/PACKAGE/out. One shim serves every profile.
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it"));
    let target = out.ancestors().nth(4).expect("Cargo's layout").join("freestanding");

    let build = Build { workspace: &workspace, target: &target };
    let guidance = build_guided(&build).unwrap_or_else(|| {
        build.plain().unwrap_or_else(|said| panic!("the shim did not build:\n{said}"));
        "built without its profile".into()
    });
    println!("cargo::rustc-env=SHIM_GUIDANCE={guidance}");
    let bytes = std::fs::read(build.shim()).expect("the shim is there");
    let shim = Shim::parse(&bytes).expect("the shim is an ELF file");
    std::fs::write(out.join("shim"), &bytes[..loaded_bytes(&shim)]).expect("there is room");
}

/// Says how well the profile fits. A profile that this compiler can't use only costs speed.
fn build_guided(build: &Build) -> Option<String> {
    if QUICK_BUILD_VARIABLES.iter().any(|name| env::var_os(name).is_some()) {
        return None;
    }
    let Ok(fit) = Profile::read(build.workspace).and_then(|it| build.guided(&it)) else {
        println!("cargo::warning=the shim did not build with its profile, so it is built without");
        return None;
    };
    if fit.is_stale() {
        println!("cargo::warning=the shim's profile is {fit}; `cargo xtask pgo` renews it");
    }
    Some(format!("built with its profile, which is {fit}"))
}

/// Where the last segment ends. What follows is for debuggers, and is most of the file.
fn loaded_bytes(shim: &Shim<'_>) -> usize {
    let ends = shim.segments().map(|segment| segment.file_range()).map(|(at, bytes)| at + bytes);
    ends.max().expect("the shim has segments") as usize
}
