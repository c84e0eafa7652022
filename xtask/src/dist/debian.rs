//! The Debian package. It holds no service and no script, so installing it starts nothing.

use std::path::Path;

use anyhow::Result;
use tidelock_workspace::root;
use xshell::{Shell, cmd};

use super::{Contents, SUMMARY, VERSION};

const COMPLETIONS: [(&str, &str); 3] = [
    ("bash", "bash-completion/completions/tidelock"),
    ("fish", "fish/vendor_completions.d/tidelock.fish"),
    ("zsh", "zsh/vendor-completions/_tidelock"),
];

pub fn write(shell: &Shell, contents: &Contents, out: &Path) -> Result<()> {
    let binary = &contents.binary;
    for (name, path) in COMPLETIONS {
        let script = cmd!(shell, "{binary} completions {name}").read()?;
        shell.write_file(format!("package/usr/share/{path}"), script + "\n")?;
    }
    let changelog = cmd!(shell, "gzip -9 --no-name --stdout").arg(root().join("CHANGELOG.md"));
    shell.write_file("package/usr/share/doc/tidelock/NEWS.gz", changelog.output()?.stdout)?;
    let size_kib = binary.metadata()?.len() >> 10;
    let control = format!(
        "Package: tidelock
Version: {VERSION}
Architecture: amd64
Maintainer: The Tidelock maintainers
Installed-Size: {size_kib}
Suggests: gdb, etcd-server
Section: devel
Priority: optional
Description: deterministic simulator for networked Linux programs
 {SUMMARY}.
 It searches many seeds for a rare failure, and repeats that run byte for byte.
"
    );
    shell.write_file("package/DEBIAN/control", control)?;
    contents.install(shell, "package")?;
    Ok(cmd!(shell, "dpkg-deb --root-owner-group --build package {out}").run()?)
}
