//! Pulls images with skopeo, which knows Docker's credentials, and keeps each under its digest.
//!
//! A tag is resolved once, and its digest is written to a file of pins. Everything after that goes by
//! the digest, so a tag that moves changes no scenario.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::str::FromStr;

use serde_json::{Value, json};
use tidelock_inputs::{Reference, StoredImage, digest_of};
use tidelock_untrusted::drafts;

use crate::helper::helper;
use crate::{Error, Result, read_text};

const PINS: &str = "pins.json";

/// When a registry is asked.
#[derive(Clone, Copy, PartialEq)]
pub enum Pull {
    Never,
    Missing,
    Always,
}

impl FromStr for Pull {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        match text {
            "never" => Ok(Self::Never),
            "missing" => Ok(Self::Missing),
            "always" => Ok(Self::Always),
            _ => Err("write `missing`, `always` or `never`"),
        }
    }
}

/// The images that have been pulled into one directory.
pub struct Pulled {
    directory: PathBuf,
    /// The digest that each name stands for.
    pins: BTreeMap<String, String>,
}

impl Pulled {
    pub fn open(directory: PathBuf) -> Result<Self> {
        let path = directory.join(PINS);
        let read = || serde_json::from_str(&read_text(&path)?).map_err(Error::new);
        let pins =
            path.exists().then(read).transpose().map_err(|error| error.within(path.display()))?;
        Ok(Self { directory, pins: pins.unwrap_or_default() })
    }

    pub fn is_pinned(&self, name: &str) -> bool {
        self.pins.contains_key(name)
    }

    /// A registry is asked only for what isn't here yet.
    pub fn fetch(&mut self, name: &str, pull: Pull) -> Result<PathBuf> {
        let (repository, written) = split(name);
        let pinned = self.pins.get(name).filter(|_| pull != Pull::Always);
        let verifies = !is_on_loopback(name);
        let digest = match written.or(pinned.map(String::as_str)) {
            Some(digest) => digest.to_owned(),
            None => output_of(
                skopeo(pull)?
                    .args(["inspect", "--no-tags", "--format={{.Digest}}"])
                    .args([format!("--tls-verify={verifies}"), format!("docker://{name}")]),
            )?,
        };
        let is_hash =
            |hex: &&str| hex.len() == 64 && hex.bytes().all(|byte| byte.is_ascii_hexdigit());
        let hex = digest.strip_prefix("sha256:").filter(is_hash);
        let hex = hex.ok_or_else(|| Error::new(format!("`{digest}` is no SHA-256 digest")))?;
        let folder = self.directory.join("sha256");
        let archive = folder.join(format!("{hex}.tar"));
        if !holds(&archive, &digest) {
            let source = Remote { url: format!("docker://{repository}@{digest}"), verifies, pull };
            match source.copy(&digest, &folder, &archive) {
                Err(error) if archive.exists() => {
                    let path = archive.display();
                    return Err(error.within(format!(
                        "nothing shows that {path} has its digest, so it must be pulled again: import it once \
                         with `--pull missing` and the registry in reach"
                    )));
                }
                copied => copied?,
            }
        }
        if self.pins.get(name) != Some(&digest) {
            self.pin(name, digest)?;
        }
        Ok(archive)
    }

    fn pin(&mut self, name: &str, digest: String) -> Result<()> {
        // Another import may be pinning its own images here.
        let lock = fs::File::open(&self.directory).map_err(Error::new)?;
        lock.lock().map_err(Error::new)?;
        *self = Self::open(self.directory.clone())?;
        self.pins.insert(name.into(), digest);
        let draft = draft_in(&self.directory)?;
        let path = draft.path().join(PINS);
        fs::write(&path, format!("{:#}\n", json!(self.pins))).map_err(Error::new)?;
        publish(&path, &self.directory.join(PINS))
    }
}

/// Whether `archive` has one whole image, whose manifest or index has this digest.
fn holds(archive: &Path, digest: &String) -> bool {
    let images = StoredImage::all_in(archive);
    matches!(images.as_deref(), Ok([image]) if image.digests.contains(digest) && image.has_whole_layers(archive))
}

/// Whether no stranger can have chosen who runs the registry of `name`: it is the default one, is on this
/// machine, or the user has logged in to it. This asks no registry.
pub fn is_users_choice(name: &str) -> bool {
    let first = name.split_once('/').map_or("", |(first, _)| first);
    // A first part with a capital can only be a host.
    let is_default = Reference::parse(name).registry.is_empty() && first == first.to_lowercase();
    is_default
        || is_on_loopback(name)
        || bytes_of(helper("skopeo").args(["login", "--get-login", first])).is_ok()
}

/// An image in a registry.
struct Remote {
    url: String,
    verifies: bool,
    pull: Pull,
}

impl Remote {
    /// Makes `archive`, in `folder`, an OCI archive of the registry's own bytes. Any conversion would
    /// change their digests.
    fn copy(&self, digest: &str, folder: &Path, archive: &Path) -> Result<()> {
        let (Self { url, verifies, pull }, mut copy) = (self, skopeo(self.pull)?);
        fs::create_dir_all(folder).map_err(Error::new)?;
        let draft = draft_in(folder)?;
        let parts = draft.path().join("parts");
        copy.arg("--tmpdir").arg(draft.path());
        copy.args(["copy", "--quiet", "--remove-signatures", "--retry-times=2"]);
        copy.args([&format!("--src-tls-verify={verifies}"), url]);
        bytes_of(copy.arg(OsString::from_iter([OsStr::new("dir:"), parts.as_os_str()])))?;
        // Of a multi-platform image, the copy has one platform's manifest, and not the index.
        let inspection = ["inspect", "--raw", &format!("--tls-verify={verifies}"), url];
        let top = bytes_of(skopeo(*pull)?.args(inspection))?;
        let packed = draft.path().join("image");
        pack(&parts, (digest, &top), &packed).map_err(Error::new)?;
        // What no guest can run is neither kept nor pinned.
        StoredImage::all_in(&packed).map_err(|cause| Error::new(cause).within(url))?;
        publish(&packed, archive)
    }
}

/// `parts` is in skopeo's `dir` format. `top` is the manifest or the index that has the `digest`.
fn pack(parts: &Path, (digest, top): (&str, &[u8]), archive: &Path) -> io::Result<()> {
    for document in [top, &fs::read(parts.join("manifest.json"))?] {
        fs::write(parts.join(digest_of(document).trim_start_matches("sha256:")), document)?;
    }
    let kind = serde_json::from_slice::<Value>(top)?.get("mediaType").cloned();
    let kind = kind.unwrap_or("application/vnd.oci.image.manifest.v1+json".into());
    let manifest = json!({ "mediaType": kind, "digest": digest, "size": top.len() });
    let index = json!({ "schemaVersion": 2, "manifests": [manifest] });
    fs::write(parts.join("index.json"), index.to_string())?;
    fs::write(parts.join("oci-layout"), json!({ "imageLayoutVersion": "1.0.0" }).to_string())?;
    let mut tar = tar::Builder::new(fs::File::create(archive)?);
    tar.mode(tar::HeaderMode::Deterministic);
    tar.sparse(false);
    let names = fs::read_dir(parts)?.map(|entry| Ok(entry?.file_name()));
    for name in names.collect::<io::Result<BTreeSet<_>>>()? {
        let folder = match name.to_str() {
            Some("manifest.json" | "version") => continue,
            Some("index.json" | "oci-layout") => "",
            _ => "blobs/sha256",
        };
        tar.append_path_with_name(parts.join(&name), Path::new(folder).join(name))?;
    }
    tar.finish()
}

fn draft_in(folder: &Path) -> Result<tempfile::TempDir> {
    drafts::folder_in(folder).map_err(Error::new)
}

/// A file has its name only once it is whole.
fn publish(draft: &Path, path: &Path) -> Result<()> {
    let synced = fs::File::open(draft).and_then(|file| file.sync_all());
    synced
        .and_then(|()| fs::rename(draft, path))
        .map_err(|cause| Error::new(cause).within(path.display()))
}

fn skopeo(pull: Pull) -> Result<Command> {
    if pull == Pull::Never {
        return Err(Error::new("--pull is `never`"));
    }
    let mut command = helper("skopeo");
    command.args(["--override-os=linux", "--override-arch=amd64"]);
    Ok(command)
}

fn output_of(skopeo: &mut Command) -> Result<String> {
    Ok(String::from_utf8_lossy(&bytes_of(skopeo)?).trim().into())
}

fn bytes_of(skopeo: &mut Command) -> Result<Vec<u8>> {
    let output = skopeo.output().map_err(|cause| match cause.kind() {
        ErrorKind::NotFound => Error::new("install skopeo, which does the pulling"),
        _ => Error::new(cause).within("skopeo"),
    })?;
    match output.status.success() {
        true => Ok(output.stdout),
        false => Err(Error::new(String::from_utf8_lossy(&output.stderr).trim()).within("skopeo")),
    }
}

/// Returns the repository, with its registry, and the digest if `name` has one.
fn split(name: &str) -> (&str, Option<&str>) {
    let (name, digest) =
        name.split_once('@').map_or((name, None), |(name, digest)| (name, Some(digest)));
    let tagged = name.rsplit_once(':').filter(|(_, tag)| !tag.contains('/'));
    (tagged.map_or(name, |(repository, _)| repository), digest)
}

/// As in Docker, only a registry on this machine may do without TLS.
fn is_on_loopback(name: &str) -> bool {
    let host = name.split_once('/').and_then(|(registry, _)| match registry.strip_prefix('[') {
        Some(bracketed) => bracketed.split(']').next(),
        None => registry.split(':').next(),
    });
    host.is_some_and(|host| {
        host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    })
}

#[test]
fn a_port_is_no_tag_and_only_loopback_does_without_tls() {
    assert_eq!(split("localhost:5000/a"), ("localhost:5000/a", None));
    assert_eq!(split("localhost:5000/a:1@sha256:0"), ("localhost:5000/a", Some("sha256:0")));
    assert!(["localhost/a", "127.0.0.1:5000/a", "[::1]:5000/a"].into_iter().all(is_on_loopback));
    assert!(
        !["localhost:1", "127.0.0.1.example/a", "a/localhost", "[::2]/a"]
            .into_iter()
            .any(is_on_loopback)
    );
}
