//! Links the shim with no C library, at its fixed address.

fn main() {
    let script = concat!("-T", env!("CARGO_MANIFEST_DIR"), "/shim.ld");
    for argument in ["-nostartfiles", "-nostdlib", "-static", "-no-pie", "-Wl,-z,norelro", script] {
        println!("cargo::rustc-link-arg-bins={argument}");
    }
    // The compiler leaves this out of a build with counters, which would then need a C library.
    println!("cargo::rustc-link-arg-bins=-Wl,--gc-sections");
    println!("cargo::rerun-if-changed=shim.ld");
}
