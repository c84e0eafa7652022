//! What a process keeps from one run for the next: files that are read and patched already, and which
//! hosts are worth metering.

use std::fs::File;
use std::sync::Arc;

use tidelock_inputs::{Calls, Inputs, PatchCache, Pool, Source};

use crate::metering::Hints;
use crate::{Result, user_cache, version};

/// Seeds may each read or write other files, and a pool only grows. It is replaced when it holds
/// this much that the last run didn't use.
const MAX_UNUSED_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub struct WarmState {
    pub(crate) pool: KeptPool,
    file_for_symbols: Option<File>,
    pub(crate) hints: Hints,
}

impl WarmState {
    /// Has the next run keep guests' code in this empty file, with symbols that `perf` can read.
    pub fn with_symbols_in(file: File) -> Self {
        Self { file_for_symbols: Some(file), ..Self::default() }
    }

    pub(crate) fn inputs(&mut self, source: Source, calls: Calls) -> Result<Inputs> {
        let kept = self.pool.0.take().filter(|(kept_calls, pool)| {
            *kept_calls == calls && pool.unused_bytes() <= MAX_UNUSED_BYTES
        });
        let pool = match (kept, self.file_for_symbols.take()) {
            (_, Some(file)) => Pool::with_symbols(file, calls, patch_cache())?,
            (Some((_, pool)), None) => pool,
            (None, None) => Pool::new(calls, patch_cache())?,
        };
        self.pool.0 = Some((calls, pool.clone()));
        Ok(Inputs::new(source, pool))
    }
}

#[derive(Default)]
pub(crate) struct KeptPool(Option<(Calls, Arc<Pool>)>);

impl KeptPool {
    /// Restoring a snapshot may have given `inputs` another pool, which the next run will likely need too.
    pub fn keep_that_of(&mut self, inputs: &Inputs) {
        if let Some((_, pool)) = &mut self.0 {
            *pool = inputs.pool();
        }
    }
}

/// Patches become guests' code, so they are never kept where another user could put some.
pub(crate) fn patch_cache() -> Option<PatchCache> {
    PatchCache::open(&user_cache()?.join("patches"), version()).ok()
}
