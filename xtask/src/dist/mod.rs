//! A release: one static binary, alone and as an archive, a Debian package and a container image.
//! Each is tried out before the checksums are written.

mod debian;
mod image;
mod licences;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tidelock_workspace::{cargo, root};
use xshell::{Shell, cmd};
use xtask::setup::{self, run_cargo};

const VERSION: &str = env!("CARGO_PKG_VERSION");
const SUMMARY: &str = "Runs unmodified programs in a fake network and clock, and replays them";

/// What every form of the release is made from.
struct Contents {
    binary: PathBuf,
    /// Our licence, and those of all that is linked in.
    copyright: String,
    /// Of the last commit. Every file gets this time, so that one commit gives the same bytes.
    time_s: u64,
}

pub fn dist(shell: &Shell) -> Result<()> {
    setup::install(shell, ["busybox-static", "dpkg", "umoci"].into_iter())?;
    let commit_time = cmd!(shell, "git log -1 --format=%ct").quiet().ignore_stderr().read();
    let contents = Contents {
        binary: build()?,
        copyright: licences::notices()?,
        time_s: commit_time.map_or(Ok(0), |time| time.parse())?,
    };
    let _time = shell.push_env("SOURCE_DATE_EPOCH", contents.time_s.to_string());
    let (out, scratch) = (root().join("target/dist"), tempfile::tempdir()?);
    shell.remove_path(&out)?;
    shell.create_dir(&out)?;
    let names = [
        format!("tidelock-{VERSION}-x86_64-linux.tar.gz"),
        format!("tidelock_{VERSION}_amd64.deb"),
        format!("tidelock-{VERSION}-image.tar"),
        format!("tidelock-{VERSION}-py3-none-any.whl"),
    ];
    let [archive, package, container, _wheel] = names.each_ref().map(|name| out.join(name));

    cmd!(shell, "python3 -m pip wheel --quiet --no-deps --wheel-dir {out}")
        .arg(root().join("python"))
        .run()?;

    let _place = shell.push_dir(scratch.path());
    write_archive(shell, &contents, &archive)?;
    debian::write(shell, &contents, &package)?;
    image::write(shell, &contents, &container)?;

    cmd!(shell, "tar --extract --file {archive} --one-top-level=unpacked --strip-components 1")
        .run()?;
    cmd!(shell, "dpkg-deb --extract {package} installed").run()?;
    for binary in ["unpacked/tidelock", "installed/usr/bin/tidelock"] {
        cmd!(shell, "cmp {binary}").arg(&contents.binary).run()?;
    }
    try_out(shell, &contents.binary, &image::unpack(shell, &container)?)?;

    let _place = shell.push_dir(&out);
    shell.write_file("SHA256SUMS", cmd!(shell, "sha256sum {names...}").read()? + "\n")?;
    println!("Tidelock {VERSION} is in {}.", out.display());
    Ok(())
}

/// Only the last link differs from the release's, which stays as it is for tests and benchmarks.
fn build() -> Result<PathBuf> {
    let mut build = cargo("rustc --locked --release --package tidelock --example static");
    build.args(["--", "-Ctarget-feature=+crt-static"]);
    run_cargo(build)?;
    Ok(root().join("target/release/examples/static"))
}

fn write_archive(shell: &Shell, contents: &Contents, out: &Path) -> Result<()> {
    let name = format!("tidelock-{VERSION}");
    let folder = shell.create_dir(&name)?;
    shell.copy_file(&contents.binary, folder.join("tidelock"))?;
    shell.copy_file(root().join("CHANGELOG.md"), &folder)?;
    shell.write_file(folder.join("COPYRIGHT"), &contents.copyright)?;
    Ok(cmd!(shell, "tar --create --gzip --file {out} {name}").args(contents.tar_flags()).run()?)
}

/// In the image's root there is no library, so this also shows that the binary needs none.
fn try_out(shell: &Shell, binary: &Path, image_root: &Path) -> Result<()> {
    shell.write_file(
        "trial.yaml",
        "general: { stop_time: 5s }\n\
         hosts:\n  \
           a: { processes: [{ path: /bin/busybox, args: ping -c 2 b }], user: root }\n  \
           b: { processes: [] }\n",
    )?;
    let bundle = image_root.join("trial.bundle");
    cmd!(shell, "{binary} run trial.yaml --out trial.run").run()?;
    cmd!(shell, "{binary} bundle trial.run --out {bundle}").run()?;
    let container = "--map-root-user --pid --fork --mount-proc --root";
    let replay = cmd!(shell, "unshare").args(container.split(' ')).arg(image_root);
    let said = replay.args([image::ENTRY_POINT, "replay", "/trial.bundle"]).read()?;
    ensure!(said.contains("identical"), "in the image, a replay said: {said}");
    Ok(())
}

impl Contents {
    fn tar_flags(&self) -> Vec<String> {
        let fixed = ["--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--format=gnu"];
        fixed.map(String::from).into_iter().chain([format!("--mtime=@{}", self.time_s)]).collect()
    }

    /// Lays the files out below `prefix` as a Linux distribution would.
    fn install(&self, shell: &Shell, prefix: &str) -> Result<()> {
        let binary = &self.binary;
        cmd!(shell, "install -D {binary} {prefix}/usr/bin/tidelock").quiet().run()?;
        shell.write_file(format!("{prefix}/usr/share/doc/tidelock/copyright"), &self.copyright)?;
        Ok(cmd!(shell, "chmod -R u=rwX,go=rX {prefix}").quiet().run()?)
    }
}

#[test]
fn the_changelog_begins_with_this_version() -> Result<()> {
    let changelog = std::fs::read_to_string(root().join("CHANGELOG.md"))?;
    let first = changelog.lines().find_map(|line| line.strip_prefix("## "));
    ensure!(first.is_some_and(|heading| heading.starts_with(VERSION)), "it begins with {first:?}");
    Ok(())
}
