# Making a virtual environment failed the run

**How it showed.** `python3 -m venv v` exited with 0, and the run failed with a `TypeError` from a comment in a module of pip.

**Cause.** All text that is written to a file is searched, and a traceback is read behind a prefix on each line.

**Fix.** A `.py` file below `site-packages` or `dist-packages` is not searched, unless it is in `logs`. To go by the ending alone could pass a report in a log called `out.py` or `log.c`.
So source code or a manual that quotes a report, and is written elsewhere, is [undecided unless it is a plain copy](quoted-report-fails-run.md).

**Test.** `a_module_that_is_installed_reports_nothing` in `reports.rs`.

**Cost.** A look at the name for each write of text.

**Found by** an independent test of the verdicts.
