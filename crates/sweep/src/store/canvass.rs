//! Reading for somebody who will be told the answer.
//!
//! A write may lie on only two nodes of three. If one of them returns with an old disk, a quorum
//! that leaves out the other denies that it happened. That costs a worker a needless run, but must
//! not make a finished seed look unfinished. So a reader asks every endpoint, takes what any of them
//! has, and concludes nothing from absence while one is silent.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::join_all;

use super::{Endpoint, FIRST_SILENCE, Store, Try};
use crate::{Error, Result};

/// By endpoint, why it has not answered. It is not canvassed again.
#[derive(Default)]
pub(super) struct Silences(Mutex<BTreeMap<usize, String>>);

impl Store {
    pub fn canvassing(self) -> Self {
        Self { silences: (self.endpoints.len() > 1).then(Arc::default), ..self }
    }

    /// Fails if something that was not found may yet be there.
    pub fn confirm_absence(&self) -> Result<()> {
        let Some(silences) = self.silences() else { return Ok(()) };
        let Some((index, why)) = silences.first_key_value() else { return Ok(()) };
        let place = index + 1;
        let problem = format!(
            "endpoint {place} of AWS_ENDPOINT doesn't answer, and may hold what the others lack \
             (leave it out if it is gone for good): {why}"
        );
        Err(Error::Store { location: self.to_string(), problem })
    }

    /// The answers of all endpoints that give one. There are none unless this store is canvassing.
    pub(super) async fn canvass<'a, T, F: Future<Output = Try<T>>>(
        &'a self,
        request: impl Fn(&'a Endpoint, Duration) -> F,
    ) -> Vec<T> {
        let is_heard = |index: &usize| self.silences().is_some_and(|it| !it.contains_key(index));
        let ask = async |index: usize| {
            let answer = request(&self.endpoints[index], FIRST_SILENCE).await;
            answer.map_err(|why| self.silences().map(|mut it| it.insert(index, why.to_string())))
        };
        let answers = join_all((0..self.endpoints.len()).filter(is_heard).map(ask)).await;
        answers.into_iter().flatten().collect()
    }

    /// So that an endpoint that is known to be silent costs no further wait.
    pub(super) fn pass_over_silent(&self, index: usize) -> usize {
        let mut order = (index..self.endpoints.len()).chain(0..index);
        let silences = self.silences();
        order.find(|it| silences.as_ref().is_none_or(|all| !all.contains_key(it))).unwrap_or(index)
    }

    fn silences(&self) -> Option<MutexGuard<'_, BTreeMap<usize, String>>> {
        Some(self.silences.as_ref()?.0.lock().expect("nothing panics while it holds this"))
    }
}
