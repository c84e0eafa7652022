# A test ran with another parameter

**How it showed.** A pytest test whose parameter came from an environment variable, and had a positional id, ran with another value inside the simulation, and passed.

**Found by** an independent test of import and the pytest plugin.

**Cause.** The test is collected again inside, and only its id was carried in.

**Fix.** Each parameter's digest goes in too. Where it differs, the test gets the pickled value from outside, or fails if there is none of up to 8 KiB. Merely failing would have broken tests with random parameters, and always replacing them those that compare by identity.

**Test.** `test_plugin.py`: `test_a_parameter_has_the_value_with_which_it_was_collected`.

**Cost.** Short parameters are stored in the scenario. The digest doesn't see into a closure, or an object whose own `repr` begins with `<`.
