//! What we accept only because Shadow does.

use std::collections::BTreeSet;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize, Serializer};
use tidelock_protocol::world::SocketBuffer;

use super::units::Size;
use super::{Document, Located};
use crate::error::{Mistake, Result};

/// The value of a key under `experimental`.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Setting {
    Switch(bool),
    Number(u64),
    Text(String),
    Other(#[serde(serialize_with = "nothing")] IgnoredAny),
}

fn nothing<S: Serializer>(_: &IgnoredAny, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_none()
}

/// The two keys for one direction's socket buffer, and Shadow's default size.
pub struct BufferKeys {
    size: &'static str,
    autotune: &'static str,
    default_bytes: u32,
}

pub const SEND_BUFFER: BufferKeys = BufferKeys {
    size: "socket_send_buffer",
    autotune: "socket_send_autotune",
    default_bytes: 131_072,
};
pub const RECEIVE_BUFFER: BufferKeys = BufferKeys {
    size: "socket_recv_buffer",
    autotune: "socket_recv_autotune",
    default_bytes: 174_760,
};

/// The keys that change what programs see under Shadow, and what we do instead of obeying them.
const DISOBEYED: &[(&str, &str)] = &[
    ("interface_qdisc", "a host's sockets always take turns on its link, as with `round-robin`"),
    ("runahead", "no latency is ever rounded up"),
    ("use_dynamic_runahead", "no latency is ever rounded up"),
    ("use_new_tcp", "there is one TCP, which follows Linux's"),
];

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
            None => {
                self.socket_buffer(&SEND_BUFFER).and(self.socket_buffer(&RECEIVE_BUFFER)).map(drop)
            }
        }
    }

    fn experimental(&self, name: &str) -> Option<(&Located<String>, &Setting)> {
        let (key, value) = self.experimental.0.iter().find(|(key, _)| key.as_str() == name)?;
        Some((key, value.as_ref()?))
    }

    /// `None` leaves the buffer as it is on Linux.
    pub fn socket_buffer(&self, keys: &BufferKeys) -> Result<Option<SocketBuffer>> {
        let autotunes = match self.experimental(keys.autotune) {
            None => true,
            Some((_, Setting::Switch(on))) => *on,
            Some((key, _)) => {
                return Err(key.mistake("this is a switch", "write `true` or `false`"));
            }
        };
        let bytes = match self.experimental(keys.size) {
            None if autotunes => return Ok(None),
            None => keys.default_bytes,
            Some((key, size)) => buffer_bytes(size).ok_or_else(|| {
                key.mistake(
                    "this is not the size of a socket buffer",
                    "write one of at most `1 GiB`, such as `128 KiB`",
                )
            })?,
        };
        Ok(Some(SocketBuffer { bytes, autotunes }))
    }

    /// Whether it has an option that is of use only under Shadow.
    pub(super) fn tunes_shadow(&self) -> bool {
        !self.ignored_options().is_empty()
    }

    fn ignored_options(&self) -> BTreeSet<&str> {
        let general = &self.general;
        let mut ignored: BTreeSet<&str> =
            present!(general, data_directory, heartbeat_interval, log_level, parallelism).collect();
        ignored.extend(present!(general, model_unblocked_syscall_latency, progress));
        ignored.extend(self.experimental.0.iter().map(|(key, _)| key.as_str()));
        for keys in [SEND_BUFFER, RECEIVE_BUFFER] {
            ignored.retain(|key| ![keys.size, keys.autotune].contains(key));
        }
        let of_hosts = self.hosts.0.iter().map(|(_, host)| &host.host_options);
        for options in of_hosts.chain([&self.host_option_defaults]).flatten() {
            ignored.extend(present!(options, log_level, pcap_enabled, pcap_capture_size));
        }
        ignored
    }

    pub fn notices(&self) -> Vec<String> {
        let mut ignored = self.ignored_options();
        let disobeyed: Vec<_> = DISOBEYED.iter().filter(|(key, _)| ignored.remove(key)).collect();
        let mut notices = Vec::from_iter(self.notice_of_defaults());
        if !ignored.is_empty() {
            let keys = Vec::from_iter(ignored).join(", ");
            notices.push(format!("these options tune Shadow, and are ignored: {keys}"));
        }
        notices.extend(disobeyed.iter().map(|(key, instead)| {
            format!("{key} is not obeyed, so results will differ from Shadow's: {instead}")
        }));
        if self.general.bootstrap_end_time.0 > 0 {
            notices.push("bootstrap_end_time suspends loss, but not bandwidth limits".to_owned());
        }
        notices
    }
}

/// No smaller than Linux lets a buffer be.
fn buffer_bytes(setting: &Setting) -> Option<u32> {
    let bytes = match setting {
        Setting::Number(bytes) => *bytes,
        Setting::Text(text) => {
            let text = text.replace("bytes", "B").replace("byte", "B");
            text.parse().or_else(|_| text.parse().map(|Size(bytes)| bytes)).ok()?
        }
        Setting::Switch(_) | Setting::Other(_) => return None,
    };
    (1..=1 << 30).contains(&bytes).then_some(bytes.max(4608) as u32)
}
