# `fetch` runs a stranger's programs

**How it shows.** A store says that a seed has expired. A plain `fetch` of it, which the manual calls safe, runs that store's programs natively.

**Cause.** Making a run again asked leave for checkers and for another build, but not for guests.

**Fix.** A sweep or a hunt that is given a scenario records the store as the user's, beside the receipts, by the sweep's id and its random start. For any other store `fetch` needs `--allow-guests`, or one of the two wider leaves.
The record doesn't name the store's place, so that a moved store, or another plan of the same fleet, needs nothing. A copy that comes back from somebody else is therefore trusted as the original's writers are.

**Not built yet.** One gate that keeps every reading command from starting a guest. `fetch` is the only one that is known to reach the runner.

**Test.** `another_user_makes_an_expired_run_again_only_by_leave` in `expiry.rs`.

**Cost.** A teammate who hasn't swept the store must give the option.

**Found by:** an independent test of the guards.
