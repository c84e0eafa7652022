//! A fleet's jobs: the elected keeper's [duty](duty()) to hand them out, and the [worker](serve) that
//! does them. The logic of both is in `tidelock_sweep`. This gives them a network, and many sweeps.

mod deputy;
mod duty;
mod line;
mod probe;
mod worker;

pub use self::deputy::serve_as_deputy;
pub use self::duty::duty;
pub use self::line::Keepers;
pub use self::worker::{WorkerOptions, serve};

const CALL: &str = "/jobs/call";
const STANDING: &str = "/jobs/standing";
/// The audit answers these two.
pub(crate) const INCOMPLETE: &str = "/jobs/incomplete";
pub(crate) const SHORT_KEEPERS: &str = "/jobs/short-keepers";
const OVERVIEW: &str = "/jobs/overview";
