# Open: a Python program is blamed for the traceback of a zipapp that another process of its host runs

**How it shows.** A client logs its `ConnectionError`, which quotes the handled `TypeError` of a zipapp on the same host, and exits. The run fails. `harmless_reports` settles it.

**Cause.** [A frame in an archive](unopened-source-passes.md) is a program's own if any process of the host has read that archive. Before that fix, a zipapp's own defect passed, which is worse.

**Not yet tried.** Asking whether the writer itself has opened it. An archive can have any name, so each process would have to keep all the paths that it opens.

**Script.** `tests/known_bugs/verdicts/unused-archive-blamed`.

**Found by** an independent tester of that fix.
