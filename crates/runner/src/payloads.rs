//! Gets the data of a stored run's packets, which its trace usually lacks, by running it again.

use std::ops::{ControlFlow, RangeInclusive};

use tidelock_engine::{Observers, Storage};
use tidelock_inputs::Calls;
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::Run;
use tidelock_trace::follow::{PayloadWriter, Payloads};

use crate::alone::lock;
use crate::metering::with_findings;
use crate::{Attempt, Error, Options, Original, Result, WarmState, check_processor, work_cache};

fn writer_for(run: &Run, times: RangeInclusive<Instant>) -> Result<PayloadWriter> {
    Ok(PayloadWriter::new(run, times, &work_cache().map_err(Error::Cache)?)?)
}

/// For a `run` that was made with `--payloads`.
pub fn stored_payloads(run: &Run, times: RangeInclusive<Instant>) -> Result<Payloads> {
    let writer = writer_for(run, times)?;
    writer.add_stored(run)?;
    Ok(writer.finish())
}

/// `run` is the trace of the `original`. Each record of the replay must be the stored one.
pub fn replayed_payloads(
    original: &Original,
    run: &Run,
    times: RangeInclusive<Instant>,
    watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
) -> Result<Payloads> {
    check_processor()?;
    let (scenario, manifest) = (&original.recipe.scenario, run.manifest());
    let Attempt { resolved, source, .. } =
        Attempt::new(scenario, original.recipe.seed, original.source.clone())?;
    let last = (*times.end()).min(manifest.ended_ns);
    let until = Some(last + Span::from_nanos(1)).filter(|&until| until < manifest.ended_ns);
    let (writer, checks) = (writer_for(run, times)?, original.past_checks(last));
    let sink = |host: HostId, frames: &[u8]| {
        if let Some(check) = checks.get(host.index()) {
            lock(check).add(frames)?;
        }
        Ok(writer.add_frames(host, frames)?)
    };
    let options = Options {
        keeps_payloads: true,
        is_replay: true,
        until: until.unwrap_or(Instant::NEVER),
        ..Options::default()
    };
    let options = options.for_engine(scenario, manifest.hosts.len());
    let ran = tidelock_engine::run(
        &with_findings(resolved.world(), &manifest.settings),
        &WarmState::default().inputs(source, Calls::Direct)?,
        Storage {
            sink: &sink,
            scratch_folder: &work_cache().map_err(Error::Cache)?,
            snapshots: None,
        },
        Observers::default(),
        tidelock_engine::Options { makes_bets: false, ..options },
        None,
        watch,
    );
    match ran {
        Err(tidelock_engine::Error::Trace(cause)) => {
            let own = cause.downcast::<tidelock_trace::Error>();
            return Err(own.map_or_else(
                |other| tidelock_engine::Error::Trace(other).into(),
                |own| (*own).into(),
            ));
        }
        ran => ran?.require_done()?,
    };
    for check in &checks {
        lock(check).finish()?;
    }
    Ok(writer.finish())
}
