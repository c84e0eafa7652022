# A driver that hung now and then passed beside an `eventually_`

**How it showed.** The composer waited two `duration`s for such a driver, and killed it for the `eventually_`. The sweep asked only that it end in some run.

**Cause.** Faults were still in force, so they might have held it up, and nobody looked further.

**Fix.** If no driver has been started for a whole `duration`, those that are left are treated as `anytime_` commands: the faults end, they get a minute or until the third `duration` is over, and one that is still running is overdue.

**Test.** `test_commands::a_driver_that_hangs_only_now_and_then_fails_beside_an_eventually_too`. Its slow twin, which takes five minutes, passes.

**Cost.** Such runs last up to one `duration` longer. The composer's bytes have changed, and so have the digests of its runs.

**Found by** an independent review of what the journal admits.
