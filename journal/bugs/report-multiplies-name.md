# `report` repeated a forged name for each seed

**How it showed.** A journal of 349 kB, whose scenario had a name of 100,000 letters, took 962 MiB.

**Cause.** The name is in each seed's command, and in each case of the JUnit file.

**Fix.** All take it from `Definition::file_name`, which cuts it to the 255 bytes that a real name can have.

**Test.** `a_long_name_is_not_repeated_for_each_seed` in `tests/tests/multiplied.rs`.

**Cost.** None.

**Found by:** an independent test of the guards.
