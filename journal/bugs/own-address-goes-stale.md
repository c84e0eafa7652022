# A moved host's server was started with the old address

This is still open.

**How it showed.** After `new_address`, a server that bound to `{address}` got `EADDRNOTAVAIL`, and was blamed.

**Cause.** Placeholders are filled in once, before the run.

**Fix.** None. Replacing the host's first address in arguments and variables at each start was tried, and undone. A path that is named with `{address}` changed too, so a server missed its settings or its data. Nothing in a text says which of the two is meant. A second placeholder for the present address would say it, but can't mend the scenarios that exist.
To let the host bind its old address would pass a server that has stored that, which is the bug that the fault is meant to find. A server that binds to `{name}` works.

**Test.** `tests/known_bugs/kernel/own-address-goes-stale`.

**Found by:** the author of the fix of [the same in DNS records](records-miss-new-address.md).
