# A run that the user may not enter is shown to guests

**How it shows.** Beside a colleague's private run folder, a Python scenario has another digest than it has for that colleague.

**Cause.** A refusal to look for the marker was taken for its absence. So was a refusal to read the start of a report.

**Fix.** Runs, stores, bundles, reports and the cache get an extended attribute, whose name anybody may list. An entry that can't be opened is hidden if it has that.

A closed run may lack that attribute: one of an earlier release, a copy by plain `cp`, or one on a file system that has none. It is hidden if it is called `*.run` or `*.store`.
To hide such names from their owner too, by their mode, was rejected: under `umask 077` a real folder of data such as `kv.store` would vanish, and the digest would depend on the umask.

**Under other names.** Such a run under another name, or a closed folder of data under such a name, [is refused to whoever can tell](renamed-closed-run-shown.md).

**What failed.** The first fix refused the run at any closed entry. An independent test of it found that a container's private data folder then refused every Python script beside it.
To hide all closed entries would only have moved the bug, since an ordinary private folder would then give the second digest.

**Test.** `entries_that_the_user_may_not_open_change_no_digest` and the test after it in `hidden_files.rs`.

**Cost.** One more call for each run, and one for each subfolder of a listed folder of the scenario's.

**Found by:** an independent test of the core.
