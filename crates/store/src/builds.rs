//! Binaries of Tidelock among a ledger's inputs. A sweep's orders name those that can make its runs.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidelock_ledger::{Content, Hash, Ledger};
use tracing::info;

use crate::error::cannot;
use crate::sweep::request_of;
use crate::{Error, Result, Sweep, blocking, contents};

pub async fn this_program() -> Result<Content> {
    // This is still the same program after a rebuild has replaced the file.
    let path = Path::new("/proc/self/exe");
    blocking(move || Content::of_file(File::open(path)?)).await.map_err(cannot("read", path))
}

/// Returns the path of a file in `folder` that has just been seen to have that `hash`.
pub async fn fetch_build(hash: Hash, ledger: &Arc<dyn Ledger>, folder: &Path) -> Result<PathBuf> {
    let path = folder.join(hash.to_string());
    let cached = path.clone();
    if blocking(move || Hash::of_stream(File::open(cached)?)).await.is_ok_and(|found| found == hash)
    {
        return Ok(path);
    }
    let unwritable = cannot("write in", folder);
    fs::create_dir_all(folder).map_err(&unwritable)?;
    let (file, draft) = tempfile::NamedTempFile::new_in(folder).map_err(&unwritable)?.into_parts();
    file.set_permissions(Permissions::from_mode(0o700)).map_err(&unwritable)?;
    Content::receive(ledger.get_input(hash).await?, hash, file, &format!("the build {hash}"))
        .await?;
    draft.persist(&path).map_err(|error| unwritable(error.error))?;
    info!(build = %hash, "fetched");
    Ok(path)
}

impl Sweep {
    /// The binaries that its orders name.
    async fn builds(&self) -> Result<Vec<Hash>> {
        let catalog = self.catalog().await?;
        let mut builds = Vec::from_iter(catalog.orders_of(self.id).filter_map(|order| order.build));
        builds.sort_unstable();
        builds.dedup();
        Ok(builds)
    }

    pub(crate) async fn has_a_whole_build(&self) -> Result<bool> {
        for build in self.builds().await? {
            match contents::check(&self.store, build).await {
                Err(error) if error.is_damage() => {}
                checked => return checked.map(|()| true),
            }
        }
        Ok(false)
    }

    /// Stores this program, which is of the sweep's version, in place of any damaged copy.
    pub async fn keep_this_build(&self) -> Result<()> {
        let program = this_program().await?;
        let is_named = self.builds().await?.contains(&program.hash);
        // A full store, which expiry is to relieve, has no room for another copy.
        if !is_named || contents::check(&self.store, program.hash).await.is_err() {
            self.store.ledger.put_input(program.clone()).await?;
        }
        if is_named { self.hold_build(program).await } else { self.add_build(program).await }
    }

    /// Names a `program` that has been stored, and so keeps a fleet from freeing it. Only then may an order need it.
    pub async fn add_build(&self, program: Content) -> Result<()> {
        self.commit(request_of(Vec::new(), Some(program.hash)).into()).await?;
        self.hold_build(program).await
    }

    async fn hold_build(&self, program: Content) -> Result<()> {
        if !self.store.ledger.holds_inputs(vec![program.hash]).await? {
            self.store.ledger.put_input(program).await?;
        }
        Ok(())
    }

    /// Returns the program that can make the sweep's runs, unless this one can. It is the store's own binary,
    /// copied into `folder`, and is refused unless the user has `allowed` it.
    pub async fn other_build(
        &self,
        version: &str,
        allowed: Option<Hash>,
        folder: &Path,
    ) -> Result<Option<PathBuf>> {
        let Err(refusal) = self.definition.require_version(version) else { return Ok(None) };
        let (mut builds, own) = (self.builds().await?, this_program().await?.hash);
        let lacking = self.store.ledger.lacking_inputs(builds.clone()).await?;
        builds.retain(|build| *build != own && !lacking.contains(build));
        match (allowed.filter(|build| builds.contains(build)), builds.first()) {
            (Some(build), _) => fetch_build(build, &self.store.ledger, folder).await.map(Some),
            (None, Some(build)) => Err(Error::refused(
                refusal,
                format!(
                    "the store has that version; to run it with your rights, give --allow-build {build}"
                ),
            )),
            (None, None) => Err(refusal),
        }
    }
}
