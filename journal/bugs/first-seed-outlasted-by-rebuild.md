# Open: a file that stays away for the whole first seed fails a sweep

**How it shows.** If a build removes a file during a sweep's first seed, and it is still away when that ends, all seeds are stored as failed, and the store later refuses the same command.

**Found by:** an independent test of the last fixes.

**Cause.** [The check of the first seed](rebuilt-late-file-fails-seed.md) notices only a missing file that is back by its end.

**What was tried.** No code. It should also compare with the files that were listed at the outset, as for later seeds. A new store recovers.

**Script.** `tests/known_bugs/verdicts/first-seed-outlasted-by-rebuild`.
