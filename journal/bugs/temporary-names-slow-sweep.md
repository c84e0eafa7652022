# Temporary names made a sweep cost the square of its seeds

**How it showed.** With 500 random names a seed in a bound folder, 100 seeds took 26 core-seconds, and 195 took 90.

**Cause.** On one machine a sweep lists no families, [so that a namesake can't stop it](namesake-stops-sweep.md). So each seed added a layer of missing names, and each layer had all earlier names checked and copied.

**Fix.** Any sweep lists families once it has met over 1,000 missing names. Later seeds then add nothing.

**Test.** `the_names_that_guests_draw_do_not_grow_a_store_with_every_seed` in `odd_stores.rs`.

**Cost.** Such a sweep treats a namesake [as a fleet does](namesake-stops-fleet-sweep.md), with the limits named there.

**Found by** an independent test of sweeps at large sizes.
