# A repair gave up on a file that this machine had

**How it showed.** A store's layers had been repaired once, so that one layer named two seeds. A machine that had run only the first couldn't restore the second's file, even with `--allow-files`.

**Cause.** [Since the cache remembers answers](layer-names-seed.md), the first seed showed nothing new there. That was taken for a forged layer, and no more seeds were run.

**Fix.** A run earns the next by any answer of its layer that no run before it in this pass has given, known or not.

**Test.** `unasked_seeds.rs`: `a_repair_makes_a_layers_second_run_though_its_first_shows_nothing_new`.

**Cost.** None.

**Found by:** not recorded.
