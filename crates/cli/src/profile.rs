//! The two tables of `run --profile`.

use std::cmp::Reverse;
use std::time::Duration;

use tidelock_runner::{Activity, Finished, Profile};

use crate::output::note;

const HOSTS_LISTED: usize = 10;

pub fn show(finished: &Finished, profile: &Profile) {
    show_activities(profile, finished.wall);
    show_hosts(finished, profile);
}

fn show_activities(profile: &Profile, wall: Duration) {
    let of_hosts = |activity| profile.hosts.iter().map(|times| times[activity as usize]).sum();
    let [traps, faults, blocks, ..] = profile.costs;
    let translation = format!("translated code ({blocks} blocks)");
    let signals = format!("real signals ({traps} traps, {faults} faults)");
    let on_workers: [(&str, Duration); _] = [
        ("programs", of_hosts(Activity::Program)),
        (&translation, of_hosts(Activity::Translation)),
        (&signals, of_hosts(Activity::Trap)),
        ("the simulated kernel", of_hosts(Activity::Kernel)),
        ("real mappings, forks and file contents", of_hosts(Activity::Linux)),
        ("switching between processes", of_hosts(Activity::Switching)),
        ("making and ending processes", profile.life_cycle),
        ("routing packets and waking hosts", profile.engine),
        ("reading and patching files", profile.inputs),
        ("writing the trace", profile.trace),
        ("waiting for other workers, or for a processor", profile.waiting),
    ];
    let shared_out = on_workers.map(|(what, time)| (what, time / profile.workers as u32));
    let around = ("preparing, checking and storing", wall.saturating_sub(profile.simulating));
    note("");
    note(format_args!("wall time, on {} worker(s):", profile.workers));
    for (what, time) in shared_out.into_iter().chain([around]) {
        let percent = 100.0 * time.div_duration_f64(wall);
        note(format_args!("{:9.2} s {percent:4.0}%  {what}", time.as_secs_f64()));
    }
}

fn show_hosts(finished: &Finished, profile: &Profile) {
    let mut hosts: Vec<_> = profile.hosts.iter().zip(&finished.manifest.hosts).collect();
    hosts.sort_by_key(|(times, _)| Reverse(times.iter().sum::<Duration>()));
    note("");
    note("processor seconds of the busiest hosts:");
    note("      all  programs translate   signals    kernel      real switching");
    for (times, host) in hosts.into_iter().take(HOSTS_LISTED) {
        let cells = [times.iter().sum()].into_iter().chain(*times);
        let cells: String = cells.map(|time| format!("{:9.2} ", time.as_secs_f64())).collect();
        note(format_args!("{cells} {}", host.name));
    }
    note("");
}
