//! The files in `/etc` that tell one machine from another. They are ordinary files once made.

use core::net::Ipv4Addr;

use tidelock_protocol::random::Random;

use super::accounts::{groups, passwords, users};
use super::damage;
use super::dentry::Dentry;
use super::layout::Builtin;
use super::persistence::is_written;
use crate::prelude::*;

pub const ENTRIES: &[(&str, Builtin)] = &[
    ("fstab", Builtin::Fixed(b"")),
    // Every host has both kinds of address. Have glibc try IPv4 first, as musl and Go do.
    ("gai.conf", Builtin::Fixed(b"precedence ::ffff:0:0/96 100\n")),
    ("group", Builtin::Text(groups)),
    ("gshadow", Builtin::Absent),
    ("host.conf", Builtin::Fixed(b"multi on\n")),
    ("hostid", Builtin::Absent),
    ("hostname", Builtin::Text(|kernel| format!("{}\n", kernel.plan.hostname()))),
    ("hosts", Builtin::Text(hosts)),
    ("ld.so.preload", Builtin::Absent),
    ("localtime", Builtin::Fixed(UTC)),
    ("machine-id", Builtin::Text(|kernel| format!("{:032x}\n", machine_id(kernel)))),
    ("mtab", Builtin::Link("../proc/self/mounts")),
    ("nsswitch.conf", Builtin::Fixed(NAME_SERVICES)),
    ("passwd", Builtin::Text(users)),
    (
        "resolv.conf",
        Builtin::Text(|kernel| format!("nameserver {}\n", kernel.world.zone().resolver)),
    ),
    ("shadow", Builtin::Text(passwords)),
    ("timezone", Builtin::Fixed(b"Etc/UTC\n")),
];

const NAME_SERVICES: &[u8] = b"passwd: files\ngroup: files\nshadow: files\nhosts: files dns\n\
    networks: files\nprotocols: files\nservices: files\nrpc: files\n";

/// RFC 8536, version 2: a header and a body, the same again, and a footer. There is one type of
/// local time, and no transition.
const UTC: &[u8] = b"\
    TZif2\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x04\
    \0\0\0\0\0\0UTC\0\
    TZif2\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x04\
    \0\0\0\0\0\0UTC\0\
    \nUTC0\n";

pub const TERMINAL_GROUP: u32 = 5;
/// A guest may make `/etc/hosts` larger than the kernel's heap. One above this size is left as it is.
const MAX_HOSTS_BYTES: u64 = 1 << 20;

pub fn machine_id(kernel: &Kernel) -> u128 {
    let mut bytes = [0; 16];
    Random::new(kernel.world.seed(), &kernel.plan.name, "machine id").fill(&mut bytes);
    u128::from_le_bytes(bytes)
}

/// Other hosts are left to DNS: thousands of lines would slow every look-up.
/// So is the host's own IPv6 address, because scripts take `hostname -i` for one word.
fn hosts(kernel: &Kernel) -> String {
    let own = own_line(kernel, kernel.own_address());
    format!("127.0.0.1\tlocalhost\n::1\tlocalhost ip6-localhost ip6-loopback\n{own}")
}

fn own_line(kernel: &Kernel, address: Ipv4Addr) -> String {
    format!("{address}\t{}\n", kernel.plan.hostname())
}

/// The host has no power, and is about to take another `address`. Its own line in `/etc/hosts` follows, unless
/// the scenario has put a file there. All else that guests have written stays.
pub fn renew_hosts_file(kernel: &mut Kernel, address: Ipv4Addr) {
    let etc = kernel.filesystem.top.as_ref().and_then(|(root, _)| root.known_child(b"etc"));
    if let Some(etc) = etc
        && let Some(file) = etc.known_child(b"hosts")
        && kernel.plan.files.iter().all(|file| file.path != "/etc/hosts")
    {
        match is_written(&file) {
            true => change_own_line(kernel, &file, address),
            false => etc.forget_child(b"hosts"),
        }
    }
}

fn change_own_line(kernel: &mut Kernel, file: &Dentry, address: Ipv4Addr) {
    if file.size() > MAX_HOSTS_BYTES {
        return;
    }
    let mut text = vec![0; file.size() as usize];
    if file.read_at(kernel.platform, 0, &mut text).is_err() {
        return;
    }
    let [old, new] = [kernel.own_address(), address].map(|address| own_line(kernel, address));
    let lines = text.split_inclusive(|&byte| byte == b'\n');
    let lines = lines.map(|line| if line == old.as_bytes() { new.as_bytes() } else { line });
    let renewed = Vec::from_iter(lines).concat();
    if renewed != text {
        damage::rewrite(kernel, file, &renewed);
    }
}
