# `unittest.expectedFailure` failed a marked test

**How it showed.** The test failed whether or not its body did.

**Found by:** an independent test of import.

**Cause.** The inner pytest took the expected failure for a skip, which is no pass.

**Fix.** The outer pytest judges it, as a strict `xfail`.

**Test.** `test_plugin.py`: `test_an_expected_failure_must_come`.

**Cost.** None.
