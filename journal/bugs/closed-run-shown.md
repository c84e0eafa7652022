# A run that the user may not enter is shown to guests

**How it shows.** Beside a colleague's private run folder, a Python scenario has another digest than it has for that colleague.

**Cause.** A refusal to look for the marker was taken for its absence. So was a refusal to read the start of a report.

**Fix.** In the scenario's folder or a `bind`, such an entry refuses the run by its name, once a guest lists or names it. `lost+found` is known to be no run.
To hide it would only have moved the bug, since an ordinary private folder would then give the second digest. Nothing that shows from outside tells the two apart.

**Test.** `a_run_or_a_report_that_the_user_may_not_open_is_named_and_never_shown` in `hidden_files.rs`.

**Cost.** A scenario whose guests list a folder with somebody else's private entry, such as `/tmp`, now exits with 2. It needs a folder of its own.

**Found by:** an independent test of the core.
