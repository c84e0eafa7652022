# Plugin drops repeated key

**How it showed.** The pytest plugin silently drops the first of two `checks` keys, which `run` refuses, so a failing system passes.

**Found by** an independent test of the clients and connectors.

**Cause.** PyYAML keeps the last of two keys.

**Fix.** Only the binary reads the scenario.

**Test.** `test_plugin.py`: `test_the_driver_passes_only_by_its_own_word`.

**Cost.** Not measured.
