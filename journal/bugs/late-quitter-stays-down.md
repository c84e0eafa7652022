# A background server that gave up with 0 after the fault stayed down

**How it showed.** A job met a full disk, and exited with 0 once the fault was over, before its launcher did. It was never started again, and the run passed.

**Cause.** It makes the same calls as a job that has put up with the error and done its work. Each guess that mended one [broke the other](finished-job-reruns-step.md).

**Fix.** The guesses are gone: sessions, unreaped children, busy shells, 10 ms, and who met the error. A process that has lost a descendant after an error and leaves nothing running is taken for a step, and the trace says that this is in doubt.
The runner then runs the seed with no faults (`runner/src/controls.rs`). If the process leaves a daemon there, which outlasts the time that it took with faults, the run begins again with that in its plan.
The manifest lists such `launchers`, so that one host can be replayed alone.

**Test.** `endings::a_launcher_is_run_again_for_its_daemon_and_a_step_never_for_its_job`. `endings::a_run_that_needed_a_control_replays_as_a_whole_and_alone`.

**Cost.** A seed with such a doubt is run twice, and three times if it was a launcher. `--follow` then shows its output twice. The trace has two new actions, and a plan two new fields.

**Found by:** not recorded.
