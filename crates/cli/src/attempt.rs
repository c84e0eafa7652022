//! What `run` and `replay` share: the options, progress, Ctrl-C, and the summary.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tidelock_hunt::verdicts;
use tidelock_protocol::Instant;
use tidelock_report::measures;
use tidelock_runner::{Finished, Options, PackMode, is_about_input};
use tidelock_trace::show::call_name;
use tidelock_trace::summary::{End, Excuse};
use tidelock_trace::{Counted, Durability, Failure, Outcome, Verdict};

use crate::attendant;
use crate::error::{Error, Exit, Result};
use crate::output::{advise, is_quiet, note};
use crate::run_progress::RunProgress;

/// Of failures, spinners and other notes, this many of each are shown.
const LISTED: usize = 10;

#[derive(clap::Args, Default)]
#[command(next_help_heading = "How to compute it (never changes the digest)")]
pub struct RunOptions {
    /// Threads that run hosts [default: one for each processor]
    #[arg(long, short = 'j', value_name = "N", value_parser = crate::arguments::parallelism)]
    workers: Option<NonZeroUsize>,
    #[command(flatten)]
    packing: PackOptions,
    // Captures show whole packets, and a host's first replay alone needs no rerun of all hosts. Off
    // because the trace then holds all the traffic. Turn it on to read packets' contents.
    // journal/debugging.md has that rerun's cost: 212 core-seconds for the full Driftnet.
    /// Store packets' payloads, not only their hashes
    #[arg(long)]
    pub payloads: bool,
    // The simplest schedule, which is the reference for the default one. It gains no speed, and is
    // off because it costs 3.6 times the CPU on the full Driftnet (docs/performance.md). Turn it on
    // to see whether a digest depends on the schedule. See journal/scheduling.md.
    /// Advance all hosts together, in windows of the smallest latency
    #[arg(long)]
    strict_lockstep: bool,
    // A check of the patcher. Off because a trap costs 2.5 µs, and a native call 0.22. Turn it on
    // if you suspect a patched call. See journal/interception.md.
    /// Patch no call site, so that every syscall traps
    #[arg(long, hide = true)]
    no_fast_path: bool,
    // Shows a run that depends on real time: with three such bugs put back, it caught them in 37 of
    // 100, 42 of 100 and 4 of 200 seeds. Off because it only adds work to a user's run. Turn it on
    // after a change to the watchdog, the gate or the main loop. See journal/ourselves.md.
    /// Cut horizons short, send watchdog ticks, park pages and restore snapshots at random, to test Tidelock itself
    #[arg(long, hide = true)]
    disturb: bool,
    // Shows here what such a machine would do. Off because the trap catches a `cpuid` that was not
    // patched. Turn it on to test the patcher. journal/patching.md has the background.
    /// Act as on a processor that can't trap `cpuid`
    #[arg(long, hide = true)]
    no_cpuid_faulting: bool,
    // Tells what to speed up. Off because it sets a timer to take samples. Turn it on when a run is
    // slow. See journal/performance.md and journal/staying-warm.md.
    /// Show where the wall time went, and which hosts took it
    #[arg(long)]
    profile: bool,
}

#[derive(Clone, Copy, clap::Args, Default)]
pub struct PackOptions {
    // On one worker the full Driftnet takes 8 process ids in place of 3,905, and 1.3 GiB in place of 1.7.
    // Off because confirming the packed hosts costs up to 1.5 times the CPU, and where it costs less the run
    // is packed unasked. Turn it on to leave ids and memory to others. See journal/packing.md.
    /// Run many light hosts in one real process even if that takes longer, to save process ids and memory
    #[arg(long)]
    pack: bool,
    // The reference for packing, which gains nothing. Off because packing is chosen only where it costs less
    // or ids are short. Turn it on to see each host's own process. See journal/filling-a-machine.md.
    /// Give every host real processes of its own, even if packing would be quicker
    #[arg(long, conflicts_with = "pack")]
    no_pack: bool,
}

impl PackOptions {
    pub fn mode_or(self, default: PackMode) -> PackMode {
        match self {
            Self { pack: true, .. } => PackMode::Confirmed,
            Self { no_pack: true, .. } => PackMode::Never,
            _ => default,
        }
    }
}

impl RunOptions {
    /// For a new run. One that is a reference, or that `is_watched`, is not packed unasked, since it might begin again.
    pub fn pack_mode(&self, is_watched: bool) -> PackMode {
        let is_plain = !(is_watched || self.profile || self.strict_lockstep);
        self.packing.mode_or(if is_plain { PackMode::Auto } else { PackMode::Never })
    }

    /// How many threads should read files and store the run, if not one for each processor. A packed
    /// run on few workers is meant to share its machine, and threads take process ids too.
    pub fn helper_threads(&self) -> Option<usize> {
        const FEW_THREADS: usize = 8;
        let wanted = self.workers.filter(|_| self.packing.pack)?.get().max(FEW_THREADS);
        Some(wanted.min(std::thread::available_parallelism().ok()?.get()))
    }

    /// Their work is divided by hosts, and each idle thread costs a small run a millisecond.
    pub fn start_threads_for(&self, hosts: usize) -> Result<()> {
        const LEAST_THREADS: usize = 4;
        let processors = || std::thread::available_parallelism().map_or(1, usize::from);
        let count = self.helper_threads().unwrap_or_else(processors).min(hosts.max(LEAST_THREADS));
        rayon::ThreadPoolBuilder::new().num_threads(count).build_global().map_err(Error::no_thread)
    }

    /// For a command that runs a stored run's hosts again to look into it. They are packed if process ids are short.
    pub fn options_for_repeat(&self, durability: Durability) -> Options {
        Options { pack_mode: self.packing.mode_or(PackMode::Auto), ..self.options(durability) }
    }

    pub fn options(&self, durability: Durability) -> Options {
        Options {
            workers: self.workers.map(usize::from),
            strict_lockstep: self.strict_lockstep,
            pack_mode: self.packing.mode_or(PackMode::Never),
            keeps_payloads: self.payloads,
            uses_fast_path: !self.no_fast_path,
            uses_cpuid_faulting: !self.no_cpuid_faulting,
            is_profiled: self.profile,
            is_disturbed: self.disturb,
            durability,
            ..Options::default()
        }
    }
}

/// From now on, a signal that asks us to end only sets this flag.
pub fn interruption() -> Result<Arc<AtomicBool>> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    Ok(is_interrupted)
}

/// Gives `work` a watcher that shows its way towards `end`, and passes Ctrl-C on.
pub fn watched<T>(
    end: Instant,
    work: impl FnOnce(&mut dyn FnMut(Instant) -> ControlFlow<()>) -> tidelock_runner::Result<T>,
) -> Result<T> {
    watched_with(&RunProgress::towards(end), work)
}

/// The same, with a `progress` that the work may tell more.
pub fn watched_with<T>(
    progress: &RunProgress,
    work: impl FnOnce(&mut dyn FnMut(Instant) -> ControlFlow<()>) -> tidelock_runner::Result<T>,
) -> Result<T> {
    let (is_interrupted, heeding) = (interruption()?, attendant::heed());
    let finished = work(&mut |now| {
        heeding.report(progress.report(now));
        match is_interrupted.load(Ordering::Relaxed) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    });
    Ok(finished?)
}

/// Tells stderr what happened, and returns the exit status for it.
pub fn summarise(finished: &Finished) -> Exit {
    let Finished { manifest, hosts, wall, profile, restarts, .. } = finished;
    restarts
        .iter()
        .for_each(|why| advise(format_args!("note: the run began again, because {why}")));
    profile.iter().for_each(|profile| crate::profile::show(finished, profile));
    let named = || manifest.hosts.iter().map(|host| &host.name).zip(hosts);
    list(
        "counted hosts",
        advise,
        named().filter_map(|(name, host)| {
            let Counted { onset, who, backtrace } = host.counted.as_ref()?;
            let frames: String = backtrace.lines().map(|frame| format!("\n  {frame}")).collect();
            let deed = match backtrace.is_empty() {
                true => "set a timer or a limit on CPU time",
                false => "kept computing in",
            };
            Some(format!(
                "note: {name} is counted from {} on, because {who} {deed}{frames}",
                onset.at
            ))
        }),
    );
    list(
        "spinners",
        advise,
        named().flat_map(|(name, host)| {
            host.spinners.iter().map(move |spinner| {
                let (who, since) = (host.label(spinner.process), spinner.since);
                let call = spinner.number.map(|number| format!(" on {}", call_name(number)));
                format!("note: {name}: {who} was spinning{} at {since}", call.unwrap_or_default())
            })
        }),
    );
    if hosts.iter().flat_map(|host| &host.spinners).any(|spinner| spinner.number.is_some()) {
        advise(format_args!(
            "note: a loop that only waits takes far less real time with `execution: native`"
        ));
    }
    let outcome = manifest.verdict.outcome;
    list(
        "hosts on which a process gave up", advise,
        named().filter(|_| outcome == Outcome::Passed).filter_map(|(name, host)| {
            let ends = host.processes.iter().filter_map(|start| Some((start, start.end.as_ref()?)));
            let mut ends = ends.filter(|(_, end)| end.excuse == Some(Excuse::GaveUp));
            let (first, End { status, at, .. }) = ends.next()?;
            let (label, times) = (first.label(), 1 + ends.count());
            Some(format!(
                "note: {name}: {label} {status} at {at}, after an error of the disk ({times} such in all)"
            ))
        }),
    );
    let used = manifest.verdict.allowed.iter().filter(|&(_, &uses)| uses > 0);
    list(
        "entries",
        advise,
        used.map(|(entry, &uses)| format!("note: {}", verdicts::uses_of(entry, uses))),
    );
    list_failures(&manifest.verdict);

    let optional = manifest.verdict.tested.optional_assertions.iter();
    let of_faults = optional.filter(|(claim, _)| tidelock_runner::fault_of_claim(claim).is_some());
    let unmet = manifest.verdict.sometimes.iter().chain(of_faults).filter(|&(_, &is_met)| !is_met);
    let is_undecided = outcome == Outcome::Undecided;
    let kind = |name| {
        if is_undecided && is_about_input(name) {
            Some("undecided")
        } else {
            (!is_quiet()).then_some("note")
        }
    };
    list(
        "such assertions",
        note,
        unmet.filter_map(|(name, _)| match tidelock_runner::fault_of_claim(name) {
            Some(fault) => Some(format!("warning: {fault} never struck in this seed")),
            None if is_about_input(name) => {
                let condition = name.escape_debug();
                Some(format!("{}: this seed can't be fully judged unless {condition}", kind(name)?))
            }
            None => Some(format!("{}: assertion {name:?} was not met in this seed", kind(name)?)),
        }),
    );

    if !manifest.verdict.measures.is_empty() {
        measures::table(&measures::merged([&manifest.verdict.measures])).lines().for_each(note);
    }
    manifest.caveats.iter().for_each(|caveat| note(format_args!("warning: {caveat}")));

    let syscalls: u64 = hosts.iter().map(|host| host.counts.syscalls).sum();
    let packets: u64 = hosts.iter().map(|host| host.counts.packets).sum();
    let simulated = Duration::from_nanos(manifest.ended_ns.as_nanos());
    advise(format_args!(
        "seed {} {outcome}: {simulated:.1?} simulated in {wall:.1?}, {syscalls} syscalls, {packets} packets",
        manifest.seed,
    ));
    match outcome {
        Outcome::Passed => Exit::Passed,
        Outcome::Failed | Outcome::Unchecked | Outcome::Undecided => Exit::Failed,
        Outcome::Stopped => Exit::Stopped,
        Outcome::Interrupted => Exit::NoResult,
    }
}

/// The first failure of each signature comes first, so that many of one kind hide no other. Beneath it are
/// those that follow from it.
fn list_failures(verdict: &Verdict) {
    let mut failures = &verdict.failures[..];
    let stop = (verdict.outcome == Outcome::Stopped).then(|| failures.split_off_last()).flatten();
    let mut seen = BTreeSet::new();
    let (firsts, repeats): (Vec<_>, Vec<_>) =
        failures.iter().partition(|failure| seen.insert(&failure.signature));
    let causes = verdict.consequences();
    for root in firsts.iter().filter(|first| !causes.contains_key(&first.signature)) {
        note(format_args!("failed: {}", describe(root)));
        let follows_it = |other: &&&Failure| causes.get(&other.signature) == Some(&root.signature);
        for follower in firsts.iter().filter(follows_it) {
            note(format_args!("  and then: {}", describe(follower).replace('\n', "\n  ")));
        }
    }
    let repeats = repeats.into_iter().map(|repeat| format!("failed: {}", describe(repeat)));
    list("failures of those kinds", note, repeats);
    verdict.skipped.iter().for_each(|name| note(format_args!("skipped: check `{name}`")));
    stop.into_iter().for_each(|stop| note(format_args!("error: {}", stop.text)));
}

fn describe(Failure { host, at_ns, text, allow, source_line, .. }: &Failure) -> String {
    let mut text = match (host, at_ns) {
        (Some(host), Some(at)) => format!("{host} at {at}: {text}"),
        (Some(host), None) => format!("{host}: {text}"),
        (None, _) => text.clone(),
    };
    if let Some(line) = source_line.as_ref().filter(|&line| !text.contains(line)) {
        text += &format!("\n  in the source: {line}");
    }
    if !allow.is_empty() {
        text += "\n  if that may happen, add to the host's `allow`:";
        text.extend(allow.iter().map(|entry| format!("\n    - {entry}")));
    }
    text
}

fn list(what: &str, say: fn(String), mut lines: impl Iterator<Item = String>) {
    lines.by_ref().take(LISTED).for_each(say);
    if let more @ 1.. = lines.count() {
        say(format!("and {more} more {what}"));
    }
}
