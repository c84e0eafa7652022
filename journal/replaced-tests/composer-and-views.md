# Tests that changed with the composer, views and process 1

All were checked by an independent test of containers. None that must fail has come to pass without the answer that one real volume gives.

| test | change | verdict |
|---|---|---|
| `test_commands.rs`, `a_working_package_passes_under_chaos_…` and `a_command_goes_down_with_its_container_…` | the server got a health check after their first runs failed | no fault is hidden. Their commands never retry, and nothing else tells when a server is back. With no health check, commands that retry passed 16 seeds of chaos and 8 of power cuts. With one, a server that never comes back fails each seed |
| four tests of `containers.rs` and two of `shared_volumes.rs` | a writer that has ended gives the true answer, so the stops have a writer that goes on | as strict. Of 300 random scripts for three writers, 168 of them with power cuts, 241 printed what one real folder gave, and the rest stopped |
| the cases `volumes_from` and `many` among those | they no longer stop | as strict: each asserts the true answer |
| the known bug `shared-folder-time-seen-once` | it is an ordinary test | as strict |
| `tools.rs`, two tests of `/proc` | the lacking entry is `clear_refs`, and only the head of `pagemap` is read | as strict |
| `transactions.rs` and PostgreSQL's test in `consistency.rs` | they take the plainest anomaly, and count failing checks | as strict: the same checks must fail, with the same text |
| `mistakes.rs` | the unknown congestion control is `vegas` | the same |
| `container_memory.rs` | three scripts are killed, where the run stopped | as strict: none passes, and Linux kills each |
