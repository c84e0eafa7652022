//! The shim that a binary embeds: the quick one, or for a release the guided one.

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSegment};

use crate::cache::Entry;
use crate::{Build, Profile, Sources};

pub struct Shim {
    /// How it was built, in words for `tidelock doctor`.
    pub kind: String,
    pub warning: Option<String>,
    elf: Vec<u8>,
}

impl Shim {
    /// Builds in `target/quick`, with little optimisation and incrementally.
    pub fn quick(workspace: &Path, target: &Path) -> io::Result<Self> {
        let elf = fs::read(Build { workspace, target: &target.join("quick") }.quick()?)?;
        let kind = "built quickly, for development: `cargo build --release` is faster".into();
        Ok(Self { kind, warning: None, elf })
    }

    /// Takes the guided shim from the user's cache, or builds it in `target/freestanding`. Either way it
    /// leaves a copy with symbols there.
    pub fn for_release(workspace: &Path, target: &Path) -> io::Result<Self> {
        let build = Build { workspace, target: &target.join("freestanding") };
        let key = key(workspace)?;
        // A build must work where there is no home, or none that can be written.
        let entry = cache_folder().and_then(|folder| Entry::lock(&folder, key).ok());
        let shim = match entry.as_ref().and_then(Entry::read).and_then(Self::decode) {
            Some(shim) => shim,
            None => match Profile::read(workspace).and_then(|profile| build.guided(&profile)) {
                Ok(fit) => {
                    let stale = format!("the shim's profile is {fit}; `cargo xtask pgo` renews it");
                    let shim = Self {
                        kind: format!("built with its profile, which is {fit}"),
                        warning: fit.is_stale().then_some(stale),
                        elf: fs::read(build.shim())?,
                    };
                    // Sources that were edited during the build may be a part of this shim.
                    if let Some(entry) = entry.filter(|_| self::key(workspace).ok() == Some(key)) {
                        let _only_costs_time = entry.write(&shim.encode());
                    }
                    shim
                }
                // A profile that this compiler can't use only costs speed.
                Err(_) => Self {
                    kind: "built without its profile".into(),
                    warning: Some("the shim did not build with its profile".into()),
                    elf: build.plain().and_then(|()| fs::read(build.shim()))?,
                },
            },
        };
        fs::create_dir_all(build.target)?;
        fs::write(build.target.join("tidelock-shim"), &shim.elf)?;
        fs::set_permissions(build.target.join("tidelock-shim"), PermissionsExt::from_mode(0o755))?;
        Ok(shim)
    }

    /// The file up to the end of its last segment. What follows is for debuggers, and is most of it.
    pub fn loaded_bytes(&self) -> &[u8] {
        let elf = ElfFile64::<Endianness>::parse(&*self.elf).expect("the shim is an ELF file");
        let ends = elf.segments().map(|segment| segment.file_range()).map(|(at, bytes)| at + bytes);
        &self.elf[..ends.max().expect("the shim has segments") as usize]
    }

    fn encode(&self) -> Vec<u8> {
        let warning = self.warning.as_deref().unwrap_or_default();
        [self.kind.as_bytes(), warning.as_bytes(), &self.elf].join(&b'\n')
    }

    fn decode(bytes: Vec<u8>) -> Option<Self> {
        let mut parts = bytes.splitn(3, |&byte| byte == b'\n');
        let mut line = || String::from_utf8(parts.next()?.to_vec()).ok();
        let (kind, warning) = (line()?, Some(line()?).filter(|text| !text.is_empty()));
        Some(Self { kind, warning, elf: parts.next()?.to_vec() })
    }
}

fn cache_folder() -> Option<PathBuf> {
    let given = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(given.or_else(|| Some(env::home_dir()?.join(".cache")))?.join("tidelock-build/shims"))
}

/// Covers the shim's crates, this crate with its flags, the profile, the compiler, and Cargo's overrides.
fn key(workspace: &Path) -> io::Result<blake3::Hash> {
    let mut hasher = blake3::Hasher::new();
    hasher.update(Sources::of(workspace, &["shim", "shim-build"])?.hash.as_bytes());
    hasher.update(&fs::read(workspace.join(Profile::PATH)).unwrap_or_default());
    let mut rustc = Command::new(env::var_os("RUSTC").unwrap_or("rustc".into()));
    hasher.update(&rustc.arg("-vV").current_dir(workspace).output()?.stdout);
    let variables = env::vars_os().map(|(name, value)| format!("{name:?}={value:?}"));
    for variable in
        BTreeSet::from_iter(variables.filter(|text| text.starts_with("\"CARGO_PROFILE_")))
    {
        hasher.update(variable.as_bytes());
    }
    Ok(hasher.finalize())
}
