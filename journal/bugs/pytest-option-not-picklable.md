# One option failed every marked test

**How it showed.** A `conftest.py` added an option whose value was an open file, and each test failed with a `TypeError`.

**Found by:** an independent test of the tools.

**Cause.** All options were pickled at once.

**Fix.** One that can't be pickled has its default inside, and a warning names it.

**Test.** `test_plugin.py`: `test_an_option_that_holds_an_open_file_is_named_and_left_out`.

**Cost.** None.
