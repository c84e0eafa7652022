# The inner pytest dropped `-W` and `unittest.skip`

**How it showed.** A check that was never awaited passed under `addopts = -W error`, and a test with `unittest.skip` failed.

**Found by:** an independent test of the clients and connectors.

**Cause.** `addopts` is emptied inside, and the test's stand-in had only pytest's own marks.

**Fix.** `-W` is passed on, and the stand-in is skipped.

**Test.** `test_plugin.py`: `test_warnings_that_addopts_makes_errors_and_unittests_skips_count`.

**Cost.** None.
