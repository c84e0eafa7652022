# A variant was another scenario than the run's

**How it showed.** `trace scenario`, `shrink` and `explain` lost `experimental`, `aliases: []`, `nat: {}` and groups with `count: 0`.

**Cause.** The section was never written, and the writer took everything that is empty for saying nothing.

**Fix.** The section and empty groups are written. An empty value is left out only under the keys that are listed as empty by default.

**Test.** `a_variant_keeps_shadows_options_and_what_is_empty_on_purpose` in `crates/scenario/tests/scenario/variants.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
