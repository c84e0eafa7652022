//! Gets the data of a stored run's packets, which its trace usually lacks, by running it again.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Mutex;

use tidelock_engine::{Attempted, Observers, Storage};
use tidelock_inputs::{Calls, Inputs};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::follow::{PayloadWriter, Payloads};
use tidelock_trace::{PastCheck, Run};

use crate::alone::lock;
use crate::metering::with_findings;
use crate::repeat::{Repeat, Rung};
use crate::{
    Attempt, Error, Options, Original, PackMode, Result, WarmState, check_processor, work_cache,
};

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
    let options = Options {
        keeps_payloads: true,
        pack_mode: PackMode::Auto,
        until: until.unwrap_or(Instant::NEVER),
        ..Options::default()
    };
    let table = &with_findings(resolved.world(), &manifest.settings);
    let inputs = WarmState::default().inputs(source, Calls::Direct)?;
    Repeat { original, table, options, real_host: None }.until_done(|rung| {
        let (writer, checks) = (writer_for(run, times.clone())?, original.past_checks(last));
        Ok(replay_into(&writer, &checks, (table, &inputs), rung, watch)?.map(|()| writer.finish()))
    })
}

fn replay_into(
    writer: &PayloadWriter,
    checks: &[Mutex<PastCheck<'_>>],
    (table, inputs): (&[u8], &Inputs),
    rung: Rung<'_>,
    watch: &mut dyn FnMut(Instant) -> ControlFlow<()>,
) -> Result<Attempted<()>> {
    let sink = |host: HostId, frames: &[u8]| {
        if let Some(check) = checks.get(host.index()) {
            lock(check).add(frames)?;
        }
        Ok(writer.add_frames(host, frames)?)
    };
    let ran = tidelock_engine::run(
        table,
        inputs,
        Storage {
            sink: &sink,
            scratch_folder: &work_cache().map_err(Error::Cache)?,
            snapshots: None,
        },
        Observers::default(),
        rung.options,
        rung.packing,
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
        Ok(Attempted::Again(change)) => return Ok(Attempted::Again(change)),
        ran => drop(ran?),
    }
    for check in checks {
        lock(check).finish()?;
    }
    Ok(Attempted::Done(()))
}
