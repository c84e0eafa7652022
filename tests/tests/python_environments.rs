//! Python uses the compiled modules of a virtual environment, whatever times its files have on this machine.

use std::fs;
use std::process::Command;

use tidelock_tests::{Bench, alone, execute};

fn on_machine(bench: &Bench, script: &str) {
    execute(Command::new("sh").args(["-ec", script]).current_dir(bench.path(""))).expect(0);
}

/// Returns what the module says, whether Python has compiled it, and the digest.
fn import(bench: &Bench, out: &str) -> (String, bool, String) {
    bench.run(&alone("./venv/bin/python", "-B /scenario/app/main.py"), out, "").expect(0);
    let calls = bench.tidelock(&format!("trace syscalls {out} --call openat")).expect(0).stdout;
    let digest = bench.json(&format!("{out}/manifest.json"))["digest"].to_string();
    (bench.output(out, "host", "stdout"), calls.contains("/package.py\""), digest)
}

#[test]
fn a_compiled_module_is_used_only_if_it_holds_its_sources_code() {
    let bench = Bench::default();
    bench.write("app/main.py", "import package; print(package.value)");
    on_machine(
        &bench,
        "/usr/bin/python3 -m venv --without-pip venv
        cd venv/lib/*/site-packages; ln -s \"$PWD\" ../../../../packages
        echo 'value = 1' >package.py; touch -d @1600000000 package.py
        /usr/bin/python3 -m compileall .",
    );
    let fresh = import(&bench, "fresh");
    assert_eq!((&*fresh.0, fresh.1), ("1\n", false));
    on_machine(&bench, "find venv -type f -exec touch -d @7 {} +");
    assert_eq!(import(&bench, "touched"), fresh);
    bench.tidelock("replay fresh").expect(0);

    fs::write(bench.path("packages/package.py"), "value = 2\n").unwrap();
    let edited = import(&bench, "edited");
    assert_eq!((&*edited.0, edited.1), ("2\n", true));
    on_machine(&bench, "touch -d @1600000000 packages/package.py");
    assert_eq!(import(&bench, "backdated"), edited);
}
