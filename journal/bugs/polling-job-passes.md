# A run can pass before a daemon's job of many small parts is done

**Open.** [Its script](../../tests/known_bugs/false-pass/polling-job-passes/run.sh) shows it, and `77cac5d` has it too.

**How it shows.** A daemon polls between a million parts of a job, and then fails an assertion. That takes a quarter of a second on Linux. Here each part takes 25 µs, so a run of 20 s ends first, and passes.
The summary names the thread as a spinner.

**Cause.** The polls get dearer, so that a loop that only waits can run for an hour. Such a loop and such a job [can't be told apart](job-outlasts-budget.md) until the job ends.

**Considered, and not built.** Stopping the run by name, as for [a job with long parts](computing-job-passes.md), would stop every interpreter that only polls. Keeping the first million polls cheap would only move the bound.
At 1 µs a call, a poller with over 17,000 units a round would also pass the limit, and have its host counted for good.

**Until then.** Have the job print that it is done, and check that with `must_print`.

**Found by:** an independent test of `execution: auto`, which compared verdicts with Linux.
