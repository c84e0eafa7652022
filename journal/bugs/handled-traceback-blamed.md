# A handled exception was taken for the reason of a later exit

**How it showed.** Under a `restart` policy, a Python program printed a `TypeError` that it had handled, slept, and called `sys.exit("the peer is away")`. The run failed for "a defect".

**Cause.** An uncaught exception has the same bytes, and may be followed by the same calls if exit handlers wait and print.

**Fixed in part.** The stack tells them apart (`kernel/src/process/last_words.rs`). A traceback that is written from within `PyEval_EvalCode` was handled. If that thread then blocks, the traceback is no longer a sure reason.
The run could then not be decided, and the message names the setting that settles it: `harmless_reports`.

**Why it couldn't pass.** Let the handler also set `failed = True`, and let the exit be `if failed: sys.exit("the peer is away")`. That program ends for its `TypeError`, and must fail.
It makes the same calls with the same bytes from the same stacks, in every run. [Believing the message](any-text-excuses-traceback.md) passed it.

That one makes the calls of a handler that [waits for a collector's answer](collected-report-passes.md) and then exits for its defect.

**Cost.** Each write to descriptor 2 is read once more, and each traceback unwinds a stack. The trace has a new event.

**Fix.** [The contract](../contract.md). Nothing guesses whose a report is, or why a process exits. The run fails plainly, for an exit and a report that the scenario doesn't allow, and prints the entries with which it passes.

**Test.** `ends::a_right_program_that_prints_a_report_fails_until_that_is_allowed`.

**Found by:** not recorded.
