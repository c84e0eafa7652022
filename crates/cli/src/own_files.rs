//! The user's permission to copy files of this machine into the result of somebody else's run. To
//! list a file there takes only its path and its hash, which any run that the user has shared gives away.

use tidelock_inputs::{Listing, Name};
use tidelock_protocol::lower::{ACCOUNTS, linker};
use tidelock_scenario::Places;
use tidelock_trace::Manifest;
use tidelock_untrusted::Escaped;

use crate::error::{Error, Exit, Result};
use crate::provenance;

/// Where software is installed, which is no secret.
pub const SYSTEM_FOLDERS: [&str; 5] = ["/usr", "/lib", "/lib64", "/bin", "/sbin"];
const MAX_LISTED: usize = 50;

#[derive(Clone, Copy, clap::Args)]
pub struct OwnFiles {
    // Lets you bundle, shrink or keep a replay of a run from elsewhere that needs your files. Off
    // because a stranger's run could list a private one. Turn it on once you have read the list.
    // See journal/bugs/known-hash-read.md.
    /// Let a run that you didn't make here take the files of yours that it lists
    #[arg(long)]
    pub allow_files: bool,
}

impl OwnFiles {
    /// Refuses a run's folder if it lists files that its maker may never have had.
    pub fn admit(self, manifest: &Manifest, places: &Places, inputs: &Listing) -> Result<()> {
        if self.allow_files || provenance::are_files_allowed(manifest) {
            return Ok(());
        }
        let mut wanted = inputs.contents();
        wanted.retain(|_, path| !is_installed(path, places));
        if let Some(copied) = (!wanted.is_empty()).then(|| provenance::copied(manifest)).flatten() {
            let stored = copied.listing.contents();
            wanted.retain(|hash, _| !stored.contains_key(hash));
        }
        if wanted.is_empty() {
            return Ok(());
        }
        let mut paths = Vec::from_iter(wanted.into_values());
        paths.sort();
        let lines = paths.iter().take(MAX_LISTED).map(|it| format!("\n  {}", Escaped::field(it)));
        let problem = format!(
            "you didn't make this run here, and the result would hold {} of your files \
             (/scenario is {}):{}",
            paths.len(),
            Escaped::field(places.folder.display()),
            String::from_iter(lines),
        );
        let help = "if whoever gets the result may have them, give --allow-files";
        Err(Error::new(Exit::BadInput, problem).help(help))
    }
}

/// Under a root or a mount of the scenario's choosing, `/lib` may be any folder of the user's.
fn is_installed(path: &Name, places: &Places) -> bool {
    let is_in = |folder: &str| path.as_path().starts_with(folder);
    places.root.is_none()
        && SYSTEM_FOLDERS.into_iter().chain([ACCOUNTS, linker::CACHE, linker::PLACES]).any(is_in)
        && !places.neighbours.iter().any(|mount| is_in(&mount.guest))
}
