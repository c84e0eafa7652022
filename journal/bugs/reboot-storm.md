# Chaos cut a host's power hundreds of times in one seed

**How it showed.** One seed of three Vault servers had 1,140 cuts in 5.7 simulated seconds, and took four real minutes.

**Cause.** A rule that aims at recovery strikes soon after each start, and so feeds itself. Nothing counted its strikes.

**Fix.** All rules of a host share [a limit on restarts](../restart-limit.md).

**Test.** `no_seed_restarts_a_group_hundreds_of_times` in `tests/tests/branches.rs`.

**Cost.** One comparison for each strike.

**Found by:** a trial as a new user.
