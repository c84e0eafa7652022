//! What only the finished binary knows. It tells the libraries at its start, so that none of them is
//! compiled again for a new shim, or for a change to a crate above it.

use std::sync::OnceLock;

pub struct Build {
    /// The release, and the hash of every source that can change a run. Runs of different versions need not agree.
    pub version: &'static str,
    pub commit: &'static str,
    /// The shim's ELF file.
    pub shim: &'static [u8],
    /// Whether the compiler had a profile of the shim, and how well that fitted.
    pub shim_kind: &'static str,
}

static INSTALLED: OnceLock<&Build> = OnceLock::new();
/// A library's own tests can't run guests.
static WITHOUT_SHIM: Build =
    Build { version: env!("CARGO_PKG_VERSION"), commit: "unknown", shim: &[], shim_kind: "absent" };

impl Build {
    /// To be called once, before anything asks for [`Self::get`].
    pub fn install(&'static self) {
        assert!(INSTALLED.set(self).is_ok(), "the build was already known");
    }

    pub fn get() -> &'static Self {
        INSTALLED.get_or_init(|| &WITHOUT_SHIM)
    }
}
