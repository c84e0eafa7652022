# A property test failed 4 runs in 2,000

`any_argument_is_written_so_that_it_reads_back` drew words such as `{a}` and put them in a scenario as they were, so `parse` rightly refused them
as placeholders. The test was wrong. It now doubles the braces, as a user must, and a third of its words are made of braces and placeholders.
With those words and no doubling it fails at once.

Every property test also drew new cases in each run of CI, so any rare case could refuse an unrelated change. `cargo xtask test` now sets
`PROPTEST_RNG_SEED`. `cargo test` and `cargo xtask fuzz` still draw new cases. It cost nothing.

**Found by:** not recorded.
