# The README claimed a find that might have had another cause (K71)

**How it showed.** The signature of SQLite's WAL-reset bug also follows a failed sync, in the fixed version too, and nobody had told the finds apart.

**Fix.** We swept seeds 1 to 2,000 of both versions under chaos with no disk errors. The version with the bug failed in five (119, 975, 1011, 1356 and 1675,
at `0a6bfe8`), and the fixed one in none. So the claim stands, and [the corpus](../../bench/corpus/README.md#the-controls-own-bugs) gives that evidence.

**Test.** None in CI: the sweeps take twelve core-minutes, and fetch both versions.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K71).
