# A growing log stopped a marked test

**How it showed.** While a file in the project's root grew, an empty test failed with "others have changed since it began".

**Found by:** an independent test of the fixes of import.

**Cause.** pytest's collection looked at each entry of the root, and a sweep took no new file once any answer had changed.

**Fix.** The inner pytest looks at nothing beside the way to its test. A sweep also lets the size of a file change that no guest has read.

**Test.** `test_plugin.py`: `test_a_file_that_grows_beside_the_test_is_no_input`.

**Cost.** Not measured.
