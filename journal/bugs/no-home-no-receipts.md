# With no `HOME`, a store's rollback went unnoticed

**How it showed.** Under `env -i` a store lost 45 of 50 finished seeds to a restore, and `verify` exited with 0.

**Cause.** The folder for receipts came only from two variables, and none was kept without them.

**Fix.** `std::env::home_dir` also asks the account. A command warns if that has no home either.

**Test.** `with_no_variable_for_it_receipts_are_kept_in_the_accounts_home` in `tests/tests/damage.rs`.

**Cost.** None.

**Found by:** a review of the known limits.
