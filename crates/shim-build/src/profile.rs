//! The committed profile: LLVM's indexed format in a gzip file, whose comment is its number of functions.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use flate2::read::GzDecoder;
use flate2::{Compression, GzBuilder};

/// What LLVM says, once for each function that is new or has changed. It builds those unguided.
const COMPLAINTS: [&str; 2] = ["no profile data available for function", "(hash mismatch)"];
const STALE_PERCENT: usize = 5;

pub struct Profile {
    pub indexed: Vec<u8>,
    pub functions: usize,
}

/// How well the profile describes the sources and the compiler of a build.
pub struct Fit {
    unguided: usize,
    profiled: usize,
}

impl Profile {
    /// From the root of the workspace.
    pub const PATH: &str = "crates/shim/shim.profdata.gz";

    pub fn read(workspace: &Path) -> io::Result<Self> {
        let mut decoder = GzDecoder::new(fs::File::open(workspace.join(Self::PATH))?);
        let mut indexed = Vec::new();
        decoder.read_to_end(&mut indexed)?;
        let functions =
            decoder.header().and_then(|it| str::from_utf8(it.comment()?).ok()?.parse().ok());
        Ok(Self { indexed, functions: functions.ok_or(io::ErrorKind::InvalidData)? })
    }

    pub fn write(&self, workspace: &Path) -> io::Result<()> {
        let header = GzBuilder::new().comment(self.functions.to_string());
        let mut encoder = header.write(Vec::new(), Compression::best());
        encoder.write_all(&self.indexed)?;
        fs::write(workspace.join(Self::PATH), encoder.finish()?)
    }

    /// Cargo builds again when this file is newer, so it is written only if it differs.
    pub(crate) fn unpack_in(&self, folder: &Path) -> io::Result<PathBuf> {
        let path = folder.join("shim.profdata");
        if !fs::read(&path).is_ok_and(|there| there == self.indexed) {
            fs::create_dir_all(folder)?;
            // Another build may be reading it.
            let draft = path.with_extension(std::process::id().to_string());
            fs::write(&draft, &self.indexed)?;
            fs::rename(draft, &path)?;
        }
        Ok(path)
    }

    pub(crate) fn fit(&self, compiler_output: &str) -> Fit {
        let is_complaint = |line: &&str| COMPLAINTS.iter().any(|text| line.contains(text));
        let unguided = compiler_output.lines().filter(is_complaint).count();
        Fit { unguided, profiled: self.functions }
    }
}

impl Fit {
    pub fn is_stale(&self) -> bool {
        self.percent() >= STALE_PERCENT
    }

    fn percent(&self) -> usize {
        (100 * self.unguided / self.profiled.max(1)).min(100)
    }
}

impl fmt::Display for Fit {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (percent, Self { unguided, profiled }) = (self.percent(), self);
        write!(
            formatter,
            "{percent}% stale (it has {profiled} functions, and {unguided} are new or changed)"
        )
    }
}
