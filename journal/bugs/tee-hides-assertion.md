# A pipe into `tee` hid an assertion from a restart policy

**How it showed.** `server 2>&1 | tee log` under `restart: always` passed, though the server had failed an assertion.

**Cause.** The wrapper ended with 0, and only a wrapper that failed was asked why.

**Fix.** A wrapper that ends with 0 and is restarted is undecided if it began no command after a descendant's defect. A test for a feature is followed by something.

**Test.** `endings::a_wrapper_that_ends_with_0_is_not_simply_restarted_if_its_last_command_met_a_defect`.

**Cost.** A periodic job that puts up with a failed assertion in its last command needs `may_crash`.

**Since then** [one rule has replaced this](wrapper-goes-past-defect.md): nothing that a wrapper does excuses a defect.

**Found by:** not recorded.
