# `--set` blamed a missing parameter for broken YAML

**How it showed.** A scenario that was indented with tabs gave "the scenario has no parameter `peers`" with `--set peers=3`, and the true cause only without.

**Cause.** The parameters are read up to the first error of the YAML, and the settings were refused before the scenario's own parser could explain that.

**Fix.** If a setting is refused and the file has a mistake of its own, that mistake is shown.

**Test.** `broken_yaml_is_named_with_a_setting_as_it_is_without` in `crates/scenario/tests/scenario/parameters.rs`.

**Cost.** None in a run.

**Found by** an independent test of parameters.
