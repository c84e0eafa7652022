# Open: a handled exception keeps a later exit from passing

**How it showed.** Under a `restart` policy, a Python program printed a `TypeError` that it had handled, slept, and called `sys.exit("the peer is away")`. The run failed for "a defect".

**Cause.** An uncaught exception has the same bytes, and may be followed by the same calls if exit handlers wait and print.

**Fixed in part.** The stack tells them apart (`kernel/src/process/last_words.rs`). A traceback that is written from within `PyEval_EvalCode` was handled. If that thread then blocks, the traceback is no longer a sure reason.
The run could then not be decided, and the message names the setting that settles it: `harmless_reports`.

**Why it can't pass.** Let the handler also set `failed = True`, and let the exit be `if failed: sys.exit("the peer is away")`. That program ends for its `TypeError`, and must fail.
It makes the same calls with the same bytes from the same stacks, in every run. [Believing the message](any-text-excuses-traceback.md) passed it.
`tests/known_bugs/verdicts/handled-traceback-blamed` shows what is left, also with a buffered stderr, and for a worker that sends a job's stack and is told to leave within 10 s.
That one makes the calls of a handler that [waits for a collector's answer](collected-report-passes.md) and then exits for its defect.

**Test.** `endings::an_exception_that_was_handled_is_not_blamed_for_a_later_exit`, `endings::a_report_that_the_scenario_calls_harmless_hides_no_other`.

**Cost.** Each write to descriptor 2 is read once more, and each traceback unwinds a stack. The trace has a new event.

**Found by:** not recorded.
