//! CPython's tests of its bindings to the kernel, from Debian's `libpython3.11-testsuite`.

use std::process::Command;

use tidelock_tests::{Bench, execute};

use crate::harness::{self, Suite};

const PYTHON: &str = "/usr/bin/python3";
const DRIVER: &str = include_str!("../../suites/cpython.py");
const MODULES: [&str; 9] =
    ["socket", "selectors", "asyncio", "epoll", "signal", "threading", "subprocess", "os", "ssl"];
/// Starting Python and importing a module costs as much as a few dozen cases.
const BATCH_CASES: usize = 40;

struct CPython;

impl Suite for CPython {
    fn name(&self) -> &str {
        "cpython"
    }

    fn batches(&self) -> Vec<Vec<String>> {
        let folder = Bench::default();
        let mut list = Command::new(PYTHON);
        list.args(["-c", DRIVER, "list"]).args(MODULES.map(|name| format!("test.test_{name}")));
        let listed = execute(list.env_clear().current_dir(folder.path(""))).expect(0).stdout;
        let cases: Vec<String> = listed.lines().map(String::from).collect();
        cases.chunks(BATCH_CASES).map(<[String]>::to_vec).collect()
    }

    fn command(&self, cases: &[String]) -> Vec<String> {
        [PYTHON, "-c", DRIVER, "run"].map(String::from).into_iter().chain(cases.to_vec()).collect()
    }

    fn absent(&self) -> &[&str] {
        &[
            "socket:AF_ALG",
            "socket:AF_BLUETOOTH",
            "socket:AF_CAN",
            "socket:AF_QIPCRTR",
            "socket:AF_RDS",
            "socket:AF_TIPC",
            "socket:AF_VSOCK",
            "socket:IPPROTO_SCTP",
            "socket:IPPROTO_UDPLITE",
        ]
    }

    fn native_launcher(&self, bench: &Bench) -> Vec<&str> {
        bench.compile("programs/without_sockets.c", &["-lseccomp"]);
        let words = [&["./without_sockets"], self.absent(), &["--"]].concat();
        // A launcher that can't start would fail every case natively, and so excuse them all.
        execute(Command::new(bench.path(words[0])).args(&words[1..]).arg("true")).expect(0);
        words
    }
}

#[test]
fn cpython() {
    harness::check(&CPython, "native");
}

#[test]
fn cpython_counted() {
    harness::check(&CPython, "counted");
}
