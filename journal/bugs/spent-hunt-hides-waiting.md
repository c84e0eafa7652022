# A hunt whose core time is spent hides a waiting seed

**How it shows.** Workers use up the core time while the submitter is away. A failing seed waits for a file, and the resumed hunt exits with 0.

**Cause.** A spent budget ended the hunt, and a guess (`is_in_doubt`) chose which unfinished runs still mattered.

**Fix.** A budget ends only the choosing. Every unfinished run is taken up and counted, and the guess is gone.

**Test.** `a_seed_that_came_to_wait_meanwhile_is_seen_through_whatever_the_budget` in `workers/hunts.rs`.

**Cost.** See [the runs that a hunt owes](../owed-runs.md).

**Found by:** an independent test of the fleet.
