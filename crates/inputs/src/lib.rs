//! The files that guests see, recorded by content.
//!
//! A [`Source`] says what lies at a guest's path. [`Inputs`] answers guests from a source, keeps
//! the bytes in a [`Pool`], and writes down every answer in a [`Listing`]. An answer once given
//! never changes, so a listing and the contents that it names are a source again: that is what a
//! bundle is, and what a sweep's workers run from.

mod accounts;
mod archive;
mod bundle;
pub mod cache;
mod cache_folder;
mod coverage;
mod error;
mod family;
mod folder;
mod hard_links;
mod hash;
mod image;
mod inputs;
mod linker;
mod listing;
mod memory;
mod name;
mod patch_cache;
mod pool;
mod prepared;
mod python;
mod recorded;
mod source;
mod symbols;
mod unlisted;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use bundle::Bundle;
pub use coverage::Covered;
pub use error::{Error, Result};
pub use family::Family;
pub use folder::{first_closed_folder, is_export, is_hidden};
pub use hash::Hash;
pub use image::{
    HealthCheck, ImageBudget, ImageCache, ImageConfig, Reference, StoredImage, digest_of,
    is_oci_layout,
};
pub use inputs::{Inputs, Refuted, SavedInputs};
pub use listing::{Change, Fact, Listing};
pub use name::Name;
pub use patch_cache::PatchCache;
pub use pool::Pool;
pub use prepared::{Prepared, PreparedCache};
pub use recorded::{ContentFolder, Contents, Unchecked};
pub use source::Source;
pub use tidelock_patch::Calls;
pub use tidelock_protocol::lower::MARKER;

/// A thread that panicked under one of our locks left its value whole.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
