# A routine line before a traceback split a signature

**How it showed.** A worker printed `handling KEY`, and died of one `RuntimeError`. Each key gave another signature, so the known bug was new every night.

**Cause.** An exit's evidence had the unmarked neighbours of its fatal line, even those before an exception with a stack of its own. Only a report overruled them.

**Fix.** Such an exception overrules the unmarked lines before it, as a report does. Any fatal line with a stack after it was not chosen as the rule: a helper that logs a reason, a fixed line and its stack would have hidden the reason.

**Test.** `a_routine_line_before_an_exception_does_not_count` in `different_bugs.rs`.

**Cost.** Two bugs with one exception, one message and the same three frames are one, whatever unmarked line came before. A fatal line with no exception still takes its neighbour, which may be its reason.

**Found by** an independent test of the verdicts.
