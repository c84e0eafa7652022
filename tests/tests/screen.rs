//! `--screen` runs generated code in place, and exact runs confirm what it reports.

use tidelock_tests::{Bench, alone};

#[test]
fn an_instruction_of_generated_code_that_cannot_be_trapped_takes_no_time_and_no_turn() {
    let bench = Bench::with_program("compiler");
    bench.run(&alone("./compiler", "untrappable"), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "0 ns, flag 0 then 0\n");
    bench.tidelock("replay run --disturb").expect(0);
}

#[test]
fn a_loop_of_such_instructions_still_lets_another_thread_run() {
    let bench = Bench::with_program("compiler");
    bench.run(&alone("./compiler", "wait"), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "raised\n");
    bench.tidelock("replay run --disturb").expect(0);
}
