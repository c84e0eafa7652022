# A Job was failed before its deadline

**How it showed.** A Job with a deadline of 600 s, which needed 400, failed as still running after five minutes.

**Found by** an independent test of import and the pytest plugin.

**Cause.** The imported `stop_time` ignored deadlines.

**Fix.** It outlasts each of up to an hour. The importer names a longer one, which would make every run dear.

**Test.** `import_forms.rs`: `a_run_lasts_until_a_deadline`.

**Cost.** Such scenarios run longer.
