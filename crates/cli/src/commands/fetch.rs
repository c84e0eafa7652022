use std::ffi::OsString;
use std::path::{Path, PathBuf};

use tidelock_runner::{Bundled, Recipe};
use tidelock_sweep::{ChildProcess, Error, ExpiredRun, PackMode, Runner, Setup, Sweep, Workplace};
use tidelock_trace::Manifest;

use crate::checkers::Checkers;
use crate::error::{Exit, Result};
use crate::output::{advise, conclude, require_vacant};
use crate::provenance;
use crate::sweeping::other_build::option;
use crate::sweeping::{OtherBuild, StoreAddress, default_cache, findings, log_warnings};

/// Copy one seed's run out of a sweep's store
#[derive(clap::Args)]
#[command(after_help = "\
A run whose trace has expired is made again here, and must get its old digest.

Example:
  tidelock fetch relay.store --seed 41 --out run41
  tidelock replay run41")]
pub struct Fetch {
    #[command(flatten)]
    address: StoreAddress,
    #[arg(long, value_name = "N")]
    seed: u64,
    /// The run's folder, which must not exist [default: SCENARIO-SEED.run]
    #[arg(long, short, value_name = "RUN")]
    out: Option<PathBuf>,
    /// Which of a seed's runs: a hunt's branches share a seed. The first few characters are enough
    #[arg(long)]
    digest: Option<String>,
    /// Also make a bundle, which replays on a machine that lacks the programs
    #[arg(long, value_name = "FILE")]
    bundle: Option<PathBuf>,
    // Off because a stranger's programs run natively, with no sandbox. Turn it on if you would replay
    // that store's runs. See journal/bugs/fetch-runs-programs.md.
    /// Run the programs of a store that you haven't swept, if the run has expired
    #[arg(long)]
    allow_guests: bool,
    #[command(flatten)]
    checkers: Checkers,
    #[command(flatten)]
    other_build: OtherBuild,
}

impl Fetch {
    pub fn execute(self) -> Result<Exit> {
        self.bundle.as_deref().map(require_vacant).transpose()?;
        let digest = self.address.with_sweep(async |sweep| {
            let out = self.out.clone().unwrap_or_else(|| self.default_out(&sweep));
            match sweep.fetch(self.seed, self.digest.as_deref(), &out).await {
                Err(Error::Expired(expired)) => self.remake(&sweep, *expired, &out).await?,
                fetched => _ = fetched?,
            }
            let manifest = Manifest::read(&out)?;
            provenance::note_fetched(&manifest, &self.address);
            if let Some(bundle) = &self.bundle {
                let inputs = Recipe::inputs_of(&manifest)?;
                let source =
                    tidelock_sweep::copy_inputs(&sweep, &default_cache()?).await?.into_source();
                let source = source.only_for(sweep.store.readers());
                Bundled::write(bundle, &out, &manifest, &inputs, &source)?;
            }
            if self.out.is_none() {
                advise(format_args!("stored in {}", out.display()));
            }
            Ok(manifest.digest)
        })?;
        conclude(Exit::Passed, format_args!("digest {digest}"))
    }

    /// A hunt's branches share a seed, so the name has the digest if that was given.
    fn default_out(&self, sweep: &Sweep) -> PathBuf {
        let digest = self
            .digest
            .iter()
            .filter(|digest| digest.bytes().all(|digit| digit.is_ascii_hexdigit()));
        let digest = String::from_iter(digest.map(|digest| format!("-{digest:.12}")));
        format!("{}-{}{digest}.run", findings::stem_of(sweep), self.seed).into()
    }

    /// This command's options, as every release understands them. `--allow-build` implies `--allow-guests`.
    fn plain_options(&self, out: &Path) -> Vec<OsString> {
        let mut options = vec![option("seed", self.seed.to_string()), option("out", out)];
        options.extend(self.digest.iter().map(|digest| option("digest", digest)));
        options.extend(self.bundle.iter().map(|bundle| option("bundle", bundle)));
        options.extend(self.checkers.allow_checkers.then(|| "--allow-checkers".into()));
        options
    }

    /// Leave for a store's checkers or its build is far more than leave for its guests.
    fn admit_guests(&self, sweep: &Sweep) -> Result<()> {
        let is_trusted = self.checkers.allow_checkers || self.other_build.is_allowed();
        if self.allow_guests || is_trusted || provenance::is_own_sweep(sweep) {
            return Ok(());
        }
        let problem =
            "that would run the programs of a store that you haven't swept on this machine";
        Err(crate::error::Error::new(Exit::BadInput, problem)
            .help("if you trust them, give --allow-guests"))
    }

    async fn remake(&self, sweep: &Sweep, expired: ExpiredRun, out: &Path) -> Result<()> {
        log_warnings();
        advise(format_args!(
            "the trace of seed {} has expired, so it must be run again",
            expired.run
        ));
        if self.out.is_none() {
            advise(format_args!("its folder is {}", out.display()));
        }
        self.other_build
            .become_version_of(sweep, "fetch", &self.address, self.plain_options(out))
            .await?;
        self.checkers.admit(&sweep.definition.text)?;
        self.admit_guests(sweep)?;
        let setup = Setup {
            workplace: Workplace::new(std::thread::available_parallelism().map_or(1, usize::from)),
            pack_mode: PackMode::Auto,
            cache: &sweep.own_part_of(&default_cache()?),
            simulator: Box::new(ChildProcess::new(self.checkers.allow_checkers)),
            proposal: None,
            has_peers: false,
        };
        Ok(Runner::new(sweep, setup).await?.remake(expired, out).await?)
    }
}
