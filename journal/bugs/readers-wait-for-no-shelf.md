# `fetch` and `verify` gave up on a shelf that was restarting

**How it showed.** With shelves away for a second, `fetch` and `verify` exited with 4. While a keeper restarted, `verify` said that the keepers named no such shelf. With one copy missing and the other's shelf down, `fetch` named only the missing one.

**Cause.** A request to a shelf is tried once, so that the next copy can be read at once, and nobody tried again. The list of shelves was waited for as briefly for a read as for a write, which can do without it.

**Fix.** `fetch` tries all copies again for 20 s, and `verify` each copy that counts. A shelf that the client doesn't know is asked for like anything else of the keepers. An outage is reported before damage.

**Test.** `fetch_and_verify_wait_for_shelves_that_restart` in `tests/tests/shelves/sweeps.rs`.

**Found by** the promise check.
