//! Every program in `guests/` must print the same on real Linux as inside Tidelock, and come to
//! the same digest there whether or not its calls are patched, and whether or not it is packed.
//! So must it when it is counted, however often its code cache is flushed.
//!
//! A guest that `NEEDS` something that an older Linux or a container lacks has `NAME.linux` beside it,
//! with what it prints on a Linux that has it. That stands in for the real one where it must. Of a long
//! output only the checksum is kept, in `NAME.linux-sum`.

use std::fs;
use std::process::Command;

use libtest_mimic::{Arguments, Failed, Trial};
use tidelock_tests::{Bench, MAY_CRASH, alone, counted, execute, fuzzers, root};

fn main() {
    let names = fuzzers::conformance_guests();
    let trials = names.into_iter().map(|name| Trial::test(name.clone(), move || agrees(&name)));
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}

fn agrees(name: &str) -> Result<(), Failed> {
    let bench = Bench::default();
    bench.compile(&format!("guests/{name}.c"), &[]);
    let scenario = alone(&format!("./{name}"), "") + MAY_CRASH;
    let native = on_linux(&bench, name, &scenario);

    prints(&bench, &scenario, "patched", &native)?;
    bench.tidelock("replay patched --no-fast-path --no-cpuid-faulting --strict-lockstep").expect(0);
    bench.tidelock("replay patched --pack").expect(0);
    prints(&bench, &counted(&scenario), "counted", &native)?;
    bench.tidelock("replay counted --no-cpuid-faulting --disturb").expect(0);
    Ok(())
}

fn on_linux(bench: &Bench, name: &str, scenario: &str) -> String {
    const LACKS_SOMETHING: i32 = 77;
    let empty = Bench::default();
    let ended = execute(Command::new(bench.path(name)).env_clear().current_dir(empty.path("")));
    if let Ok(sum) = fs::read_to_string(root().join(format!("tests/guests/{name}.linux-sum"))) {
        let output = if ended.code == Some(LACKS_SOMETHING) {
            bench.run(scenario, "summed", "").expect(0);
            bench.output("summed", "host", "stdout")
        } else {
            ended.expect(0).stdout
        };
        bench.write("output", &output);
        let found = execute(Command::new("sha256sum").arg("output").current_dir(bench.path("")));
        assert_eq!(found.stdout, sum, "the output is not that of {name}.linux-sum");
        return output;
    }
    let Ok(recorded) = fs::read_to_string(root().join(format!("tests/guests/{name}.linux"))) else {
        return ended.expect(0).stdout;
    };
    if ended.code != Some(LACKS_SOMETHING) {
        assert_eq!(ended.expect(0).stdout, recorded, "{name}.linux is out of date");
    }
    recorded
}

fn prints(bench: &Bench, scenario: &str, run: &str, native: &str) -> Result<(), Failed> {
    let ended = bench.run(scenario, run, "");
    let simulated = bench.output(run, "host", "stdout");
    if simulated != native || ended.code != Some(0) {
        bench.write("linux", native);
        bench.write("tidelock", simulated);
        let diff = execute(
            Command::new("diff").args(["-U1", "linux", "tidelock"]).current_dir(bench.path("")),
        );
        let stderr = bench.output(run, "host", "stderr");
        return Err(format!("{run}:\n{}{stderr}{}", diff.stdout, ended.stderr).into());
    }
    Ok(())
}
