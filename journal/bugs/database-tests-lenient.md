# Two tests of databases excused too much

- Under disk errors, any report of damage by SQLite was excused, since it calls a failed read "malformed" (K52). The guest now sees SQLite's reads, and only
  one that has failed in the same statement excuses such a report.
- LMDB's openers took turns, to avoid [a bug of its own](../power-cuts.md) (K55), so no test had them race. That bug needs one of them to be killed alone, so
  `lmdb_loses_nothing_when_its_openers_race_after_power_cuts` lets them race under power cuts and pauses.

It cost nothing.

**Found by** the review that began this round of fixes (K52, K55).
