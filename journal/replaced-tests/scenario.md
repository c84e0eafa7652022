# Tests that changed with dates, forks and placeholders

Each was checked by an independent test of scenarios. None that must fail has come to pass.

| test | change | verdict |
|---|---|---|
| the guests `beacon.c`, `keeper.c`, `peers.h` and `write_only.c`; `lifecycle.rs`, `network_aims.rs`, `orders.rs` | they count from 2027-01-01, not from 2000-01-01 | as strict |
| `files.rs`, `chaos.rs`, `supervisor.rs`, `shrink.rs`, `limits/two-bugs-one-ending` | the expected dates follow the new default | as strict: the jump of 30,000 days still passes 1970, and the client in `shrink.rs` still fails without its jump |
| `suites/harness.rs` | `date: 2025-01-01` for a jump to that day | as strict |
| `forks.rs`, `a_hunt_says_when_a_fork_would_pay` | its clients wait for the server | as strict: it expects the same advice, and two new tests expect none or an earlier time |
| the hunt's and the placeholders' own tests | another argument, and more inputs | as strict, and stricter |
| the known bug `own-address-goes-stale` | replaced by `new_address.rs` | weaker in one point, which the manual states: a bind to a stale `{address}` is undecided, and only `{current_address}` passes |
