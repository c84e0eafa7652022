//! Interfaces, routes and tunnels behave as Linux's. Each program in `programs/routes` has `NAME.linux` beside it, with
//! what it prints in a network namespace of a real Linux, and must print the same inside Tidelock.
//!
//! The record of `random_nat` needs netfilter, and `crates/net` holds our NAT against it.
//!
//! Each record is itself compared with this machine's Linux. Where there are no namespaces or TUN devices, that test is
//! listed as ignored. `UPDATE_GOLDEN=1` writes the records anew.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use libtest_mimic::{Arguments, Failed, Trial};
use tidelock_tests::{Bench, execute, root};

const PROGRAMS: [(&str, &str); 2] = [("random_netlink", "1 120"), ("tunnel_packets", "")];

/// Tidelock doesn't limit the rate of ICMP errors.
const PREPARATION: &str =
    "echo 0 | tee /proc/sys/net/ipv4/icmp_ratemask /proc/sys/net/ipv6/icmp/ratelimit > /dev/null";

fn main() {
    let can_ask =
        in_namespace("ip tuntap add mode tun").output().is_ok_and(|it| it.status.success());
    if !can_ask {
        eprintln!(
            "this machine has no network namespaces or no TUN devices, so the records can't be checked against Linux"
        );
    }
    let trials = PROGRAMS.into_iter().flat_map(|(name, arguments)| {
        let inside =
            Trial::test(format!("{name}_prints_the_record"), move || inside(name, arguments));
        let outside = Trial::test(format!("{name}_is_recorded_as_linux_has_it"), move || {
            on_linux(name, arguments)
        });
        [inside, outside.with_ignored_flag(!can_ask)]
    });
    let has_nat = "ip tuntap add mode tun; nft 'table ip t { chain c { type nat hook postrouting priority 0; masquerade; }; }'";
    let has_nat = in_namespace(has_nat).output().is_ok_and(|it| it.status.success());
    let nat =
        Trial::test("random_nat_is_recorded_as_linux_has_it", || on_linux("random_nat", "24"));
    let trials = trials.chain([nat.with_ignored_flag(!has_nat)]);
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}

fn path_of(name: &str, ending: &str) -> PathBuf {
    root().join(format!("tests/programs/routes/{name}.{ending}"))
}

fn in_namespace(script: &str) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--net", "sh", "-ec", script]);
    command
}

fn inside(name: &str, arguments: &str) -> Result<(), Failed> {
    let bench = Bench::default();
    bench.write("program.py", fs::read(path_of(name, "py"))?);
    let process = format!("{{ path: /usr/bin/python3, args: /scenario/program.py {arguments} }}");
    let scenario = format!(
        "{{ general: {{ stop_time: 1h }}, hosts: {{ host: {{ user: root, processes: [{process}] }} }} }}"
    );
    bench.run(&scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), fs::read_to_string(path_of(name, "linux"))?);
    Ok(())
}

fn on_linux(name: &str, arguments: &str) -> Result<(), Failed> {
    let script =
        format!("{PREPARATION}; /usr/bin/python3 {} {arguments}", path_of(name, "py").display());
    let printed = execute(&mut in_namespace(&script)).expect(0).stdout;
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        fs::write(path_of(name, "linux"), &printed)?;
    }
    assert_eq!(printed, fs::read_to_string(path_of(name, "linux"))?);
    Ok(())
}
