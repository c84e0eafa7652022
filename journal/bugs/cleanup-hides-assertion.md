# A failed cleanup hid a server's assertion

**How it showed.** Under a `restart` policy, `server 2> log; status=$?; rm pid; exit $status` passed, though the server had failed an assertion.

**Cause.** To spare [an earlier command](earlier-command-blamed.md), a wrapper that ended with the status of a younger child didn't get the older one's reason.
Both exit with 1, so nothing says whose status it is.

**Fix.** That rule is undone, since a false pass is worse than the false failure that it cured.

**Test.** `services::no_cleanup_hides_an_assertion`.

**Cost.** That false failure came back, until [controls](cleanup-replaces-assertion.md) settled both.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
