# A damaged order was passed over in silence

**How it showed.** With the queue lost too, a detached sweep stopped for good, and `verify` called the store sound.

**Cause.** Whoever read `orders/` dropped what didn't match its checksum.

**Fix.** `verify` and the workers name it, and say what to do. Nothing else says how its seeds were to be run, so workers can't carry it out. It stands
until a sweep has seen to every seed that was ever requested.

**Test.** `a_damaged_order_is_named_until_a_sweep_has_seen_to_all_seeds` in `tests/tests/workers.rs`.

**Cost.** A sweep on one machine lists `orders/` when it ends.

**Found by:** not recorded.
