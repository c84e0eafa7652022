//! This checkout, as the tests and `cargo xtask` both need it. It builds in a moment, so that
//! `cargo xtask test` starts at once.

use std::path::{Path, PathBuf};
use std::process::Command;

/// The root of the repository.
pub fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .ancestors()
        .nth(2)
        .expect("this crate is in the workspace")
}

/// Cargo at the root of the repository, with arguments that are separated by spaces.
pub fn cargo(arguments: &str) -> Command {
    let mut cargo = Command::new(env!("CARGO"));
    // What Cargo has told this program about itself would make build scripts run again.
    let is_about_us =
        |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
    for (name, _) in std::env::vars().filter(|(name, _)| is_about_us(name)) {
        cargo.env_remove(name);
    }
    cargo.args(arguments.split(' ')).current_dir(root());
    cargo
}

/// Debian 12's own kernel, fetched once. Its package is unpacked and not installed, so that this
/// machine never boots from it. The lists of packages are our own, since the machine's may be stale.
pub fn debians_kernel() -> PathBuf {
    const SCRIPT: &str = r#"
        mkdir -p lists/partial
        own="-o Dir::State::Lists=$PWD/lists -o Dir::Cache=$PWD/cache"
        apt-get $own update
        name=$(apt-cache $own depends linux-image-cloud-amd64 | grep -o 'linux-image-[0-9].*')
        apt-get $own download $name
        dpkg-deb --fsys-tarfile $name*.deb | tar --extract --wildcards './boot/vmlinuz-*'
        mv boot/vmlinuz-* "$0.new"; mv "$0.new" "$0""#;
    let kernel = root().join("target/vmlinuz-debian");
    if !kernel.exists() {
        let (scratch, mut shell) = (tempfile::tempdir().expect("a folder"), Command::new("bash"));
        shell.args(["-eo", "pipefail", "-c", SCRIPT]).arg(&kernel).current_dir(&scratch);
        let ended = shell.output().expect("bash is there");
        assert!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
    }
    kernel
}
