//! What we accept only because Shadow does.

use std::collections::BTreeSet;

use super::Document;
use crate::error::{Mistake, Result};

const EXPERIMENTAL_KEYS: &[&str] = &[
    "host_heartbeat_interval",
    "host_heartbeat_log_info",
    "host_heartbeat_log_level",
    "interface_qdisc",
    "log_errors_to_tty",
    "max_unapplied_cpu_latency",
    "native_preemption_enabled",
    "native_preemption_native_interval",
    "native_preemption_sim_interval",
    "report_errors_to_stderr",
    "runahead",
    "scheduler",
    "socket_recv_autotune",
    "socket_recv_buffer",
    "socket_send_autotune",
    "socket_send_buffer",
    "strace_logging_mode",
    "unblocked_syscall_latency",
    "unblocked_vdso_latency",
    "use_cpu_pinning",
    "use_dynamic_runahead",
    "use_memory_manager",
    "use_new_tcp",
    "use_object_counters",
    "use_preload_libc",
    "use_preload_openssl_crypto",
    "use_preload_openssl_rng",
    "use_sched_fifo",
    "use_syscall_counters",
    "use_worker_spinning",
];

/// What to write in place of a key that only Shadow 2 had.
pub(super) fn successor(key: &str) -> Option<&'static str> {
    Some(match key {
        "quantity" => "count",
        "options" => "host_options",
        "host_defaults" => "host_option_defaults",
        "stop_time" => "shutdown_time",
        "pcap_directory" => "pcap_enabled",
        _ => return None,
    })
}

macro_rules! present {
    ($section:expr, $($key:ident),*) => {
        [$($section.$key.as_ref().map(|_| stringify!($key))),*].into_iter().flatten()
    };
}

impl Document {
    pub(super) fn check_experimental(&self) -> Result<()> {
        let mut keys = self.experimental.0.iter().map(|(key, _)| key);
        match keys.find(|key| !EXPERIMENTAL_KEYS.contains(&key.as_str())) {
            Some(key) => {
                let known = EXPERIMENTAL_KEYS.iter().copied();
                Err(Mistake::unknown(key.bytes.clone(), "key", key, known))
            }
            None => Ok(()),
        }
    }

    pub fn notices(&self) -> Vec<String> {
        let general = &self.general;
        let mut ignored: BTreeSet<&str> =
            present!(general, data_directory, heartbeat_interval, log_level, parallelism).collect();
        ignored.extend(present!(general, model_unblocked_syscall_latency, progress));
        ignored.extend(self.experimental.0.iter().map(|(key, _)| key.as_str()));
        let of_hosts = self.hosts.0.iter().map(|(_, host)| &host.host_options);
        for options in of_hosts.chain([&self.host_option_defaults]).flatten() {
            ignored.extend(present!(options, log_level, pcap_enabled, pcap_capture_size));
        }

        let mut notices = Vec::new();
        if !ignored.is_empty() {
            let keys = Vec::from_iter(ignored).join(", ");
            notices.push(format!("these options tune Shadow, and are ignored: {keys}"));
        }
        if general.bootstrap_end_time.0 > 0 {
            notices.push("bootstrap_end_time suspends loss, but not bandwidth limits".to_owned());
        }
        notices
    }
}
