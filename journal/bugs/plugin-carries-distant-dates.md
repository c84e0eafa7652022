# A distant date brought the real clock into a simulation

**How it showed.** A parameter such as `today() + 3000 days`, `monotonic()` or `"10 Jan 27"` kept its outside value.

**Cause.** Only what looked like a date within 400 days was taken for a reading of the clock.

**Fix.** The plugin collects the file in two simulations with one seed, whose tests start 400 days apart. A part of a parameter that differs between them comes from the clock.
A second collection inside the test's own process was the first plan. It would draw other random numbers, so `f"{MODE}-{uuid4()}"` would pass for a reading, and lose its variable.

**Test.** `test_plugin.py`: `test_a_reading_of_the_clock_is_known_by_no_looks`.

**Cost.** One more simulation for each file with parameters, and two if any differs. A random parameter is still carried, and stored with its runs.

**Found by** an independent test of the pytest plugin.
