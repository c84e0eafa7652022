# A broken `setUp` was an expected failure

**How it showed.** A marked `unittest.expectedFailure` whose `setUp` raised was an xfail. And with `-W error`, an option that can't be pickled failed every marked test.

**Found by:** an independent test of import.

**Cause.** Any failure in pytest's call counted as the expected one, and the plugin warned under the test's filters.

**Fix.** unittest says whether the expected failure came. The warning has a filter of its own.

**Test.** `test_plugin.py`: `test_only_the_body_is_expected_to_fail` and `test_an_option_that_holds_an_open_file_is_named_and_left_out`.

**Cost.** None.
