//! What a process keeps from one run for the next: files that are read and patched already.

use std::sync::Arc;

use tidelock_inputs::{Calls, Inputs, PatchCache, Pool, Source};

use crate::{Result, VERSION, user_cache};

/// Seeds may each read or write other files, and a pool only grows. It is replaced when it holds
/// this much that the last run didn't use.
const MAX_UNUSED_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub struct Warmth(Option<(Calls, Arc<Pool>)>);

impl Warmth {
    pub(crate) fn inputs(&mut self, source: Source, calls: Calls) -> Result<Inputs> {
        let kept = self.0.take().filter(|(kept_calls, pool)| {
            *kept_calls == calls && pool.unused_bytes() <= MAX_UNUSED_BYTES
        });
        let pool = match kept {
            Some((_, pool)) => pool,
            None => Pool::new(calls, patch_cache())?,
        };
        self.0 = Some((calls, pool.clone()));
        Ok(Inputs::new(source, pool))
    }
}

/// Patches become guests' code, so they are never kept where another user could put some.
fn patch_cache() -> Option<PatchCache> {
    PatchCache::open(&user_cache()?.join("patches"), VERSION).ok()
}
