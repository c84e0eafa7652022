# A private folder refuses the scenario beside it

**How it shows.** A Python script exits with 2 if its folder holds any entry that the user can't open. No release had this.

**Cause.** The first fix of [a closed run that was shown](closed-run-shown.md) refused whatever it couldn't look into.

**Fix.** Tidelock's own entries are known from outside, by an extended attribute, and all others are shown as before.

**Test.** `entries_that_the_user_may_not_open_change_no_digest` in `hidden_files.rs`.

**Found by:** an independent test of that fix.
