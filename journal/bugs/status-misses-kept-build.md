# The status missed the loss of the build for expired runs

**How it showed.** `verify` said that no binary was left with which to make them, and `fleet status` said "whole".

**Cause.** The census of inputs left out builds, and large facts too.

**Fix.** It counts both (`store/src/census.rs`). As for `verify`, a sweep with expired runs needs any one of its builds.

**Test.** `a_sweep_needs_its_build_once_runs_have_expired` in `tests/tests/keepers/inputs.rs`.

**Cost.** The first status after an election reads every sweep's results once more. Not measured.

**Found by:** an independent test of the fleet.
