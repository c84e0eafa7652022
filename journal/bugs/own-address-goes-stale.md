# A moved host's server was started with the old address

**How it showed.** After `new_address`, a server that bound to `{address}` got `EADDRNOTAVAIL`, and was blamed.

**Cause.** Placeholders are filled in once, before the run.

**Fix.** `{current_address}` and `{current_address6}` are filled in at each start. The kernel records a `bind` that fails for the host's first address, as the move's finding a target. A later failure of a start that was under way is then undecided,
and names the new placeholder, if the scenario has spelt that address in the process's arguments or variables, or in a file. A server that has only stored it is still blamed.

To replace the first address in all arguments at each start was tried, and undone: a path that is named with `{address}` changed too, so a server missed its data.
To let the host bind its old address would pass the bug that the fault is meant to find.

**Test.** `tests/tests/new_address.rs`.

**Cost.** A search of each argument and variable for two characters, when the scenario starts a process.

**Found by:** the author of the fix of [the same in DNS records](records-miss-new-address.md).
