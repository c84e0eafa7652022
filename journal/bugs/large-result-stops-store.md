# One rotten byte in a large result stopped a whole store

**How it showed.** With 2,500 assertions each result is a file in `inputs/`. Damage to one stopped `results`, `sweep --verify` and every `fetch` for good.

**Cause.** A follower failed its whole page for one large fact, and the repair read through the same follower.

**Fix.** A follower passes on all other facts, and lists the damaged one. `results`, `verify` and `fetch` go on and name it. The repair gets the result back from its blob, or gives the fact up. See [the rule for damage](../damage-in-a-store.md).

**Test.** `a_damaged_large_result_is_named_and_hides_no_other`, and `after_any_harm_and_a_second_each_seed_has_its_old_digest` in `tests/tests/damage.rs`.

**Cost.** A new kind of fact, `LargeGivenUp`, which earlier builds refuse. Only such a repair writes it.

**Found by:** an independent test of unusual cases.
