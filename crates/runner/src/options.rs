//! The choices of how a run is computed and stored.

use tidelock_engine::memory::Census;
use tidelock_engine::{MANY_HOSTS, can_trap_cpuid};
use tidelock_protocol::Instant;
use tidelock_scenario::Scenario;
use tidelock_scenario::measures::Measure;
use tidelock_trace::{Detail, Durability};

use crate::PackMode;

/// How to compute a run. Only a screen can have another digest.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// By default one for each processor, or for each host if those are fewer.
    pub workers: Option<usize>,
    pub strict_lockstep: bool,
    /// Off for the second try of a run whose process has died, which a lost bet may have caused.
    pub makes_bets: bool,
    pub pack_mode: PackMode,
    /// If the caller shares out process ids: how many hosts of a packed run may have real processes. It must
    /// then itself begin again unpacked, if that run gives no result.
    pub max_unpacked_hosts: Option<u64>,
    /// For a run that keeps no trace: attach its moments after this time.
    pub moments_since: Option<Instant>,
    /// For a trial that only needs to see a failure: the run is cut short here, and judged as if a failure had ended it.
    /// Unlike an earlier `stop_time`, that lets it share snapshots with whole runs. Its digest is no whole run's.
    pub until: Instant,
    pub keeps_payloads: bool,
    pub uses_fast_path: bool,
    pub uses_cpuid_faulting: bool,
    /// Whether the run is only a *screen*, whose generated code may run in place and unmetered. That halves the
    /// cost of Java, Erlang and Node.js. It is off because an instruction such as `rdrand` then shows the real
    /// machine. Turn it on where an exact run confirms whatever is reported. See journal/screening.md.
    pub is_screen: bool,
    pub is_profiled: bool,
    pub is_disturbed: bool,
    /// Whether the run has been made before, and so is known to fit its `memory_budget`.
    pub is_replay: bool,
    /// Whether a checker that the scenario doesn't allow is run all the same where it could read an input,
    /// only to list those. The caller must trust it.
    pub lists_checkers_inputs: bool,
    /// Whether `hosts/` gets the old bytes that no guest has read. They become inputs, so this is not
    /// for a run that goes to a store.
    pub stores_whole_files: bool,
    pub detail: Detail,
    pub durability: Durability,
}

/// Real memory varies from run to run, so a replay may take this and an eighth more.
const REPLAY_BYTES: u64 = 64 << 20;

impl Options {
    /// Whatever is kept in the end, a measure of links must see the packets.
    pub(crate) fn detail_for(self, scenario: &Scenario) -> Detail {
        let needs_packets = scenario.measures().iter().any(Measure::needs_packets);
        if needs_packets && self.detail != Detail::Full {
            Detail::DigestAfterAllRecords
        } else {
            self.detail
        }
    }

    pub(crate) fn for_engine(self, scenario: &Scenario, hosts: usize) -> tidelock_engine::Options {
        let processors = || std::thread::available_parallelism().map_or(1, usize::from);
        tidelock_engine::Options {
            workers: self.workers.unwrap_or_else(|| processors().min(hosts).max(1)),
            strict_lockstep: self.strict_lockstep,
            keeps_payloads: self.keeps_payloads,
            records_only_events: self.detail_for(scenario) == Detail::VerdictOnly,
            makes_bets: self.makes_bets,
            bets_on_peers: true,
            merges_pages: true,
            until: self.until,
            keeps_interrupted: false,
            shows_accesses: false,
            notes_coverage: false,
            follows_output: false,
            uses_fast_path: self.uses_fast_path,
            uses_cpuid_faulting: self.uses_cpuid_faulting,
            // A JVM's generated code asks `cpuid` what it may use.
            runs_code_in_place: self.is_screen && self.uses_cpuid_faulting && can_trap_cpuid(),
            is_profiled: self.is_profiled,
            is_disturbed: self.is_disturbed,
            weighs_packing: self.pack_mode.is_open_to_advice() && hosts >= MANY_HOSTS,
            cpu_budget: scenario.cpu_budget(),
            memory_budget_bytes: scenario.memory_budget_bytes().map(|bytes| match self.is_replay {
                true => bytes.saturating_add(bytes / 8 + REPLAY_BYTES + held_bytes()),
                false => bytes,
            }),
        }
    }
}

/// What this process takes before its run begins. For a replay that includes the original's manifest, of any size.
fn held_bytes() -> u64 {
    Census::of(std::process::id()).measure(u64::MAX)
}

impl Default for Options {
    fn default() -> Self {
        Self {
            workers: None,
            strict_lockstep: false,
            makes_bets: true,
            pack_mode: PackMode::Never,
            max_unpacked_hosts: None,
            moments_since: None,
            until: Instant::NEVER,
            keeps_payloads: false,
            uses_fast_path: true,
            uses_cpuid_faulting: true,
            is_screen: false,
            is_profiled: false,
            is_disturbed: false,
            is_replay: false,
            lists_checkers_inputs: false,
            stores_whole_files: false,
            detail: Detail::Full,
            durability: Durability::Synced,
        }
    }
}
