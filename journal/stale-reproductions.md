# Reproductions that can no longer run

Of the 177 scripts that showed bugs at `b49ecbf`, 38 need Ceph, NATS, the old layout of a store, an old excuse or a processor with TSX.
Porting each would have made a second copy of a test that exists. So each was matched with today's test of its subject, by its journal entry and by the tests' names.
Two had none, and got one. The tests are in `tests/tests` unless a path is given.

| bug | today's test |
|---|---|
| [native-xbegin](bugs/native-xbegin.md) | `system_tables_and_instructions_beyond_the_model_have_one_answer` in `processor.rs` |
| [busy-poller-freezes](bugs/busy-poller-freezes.md) | `a_relay_that_works_between_its_polls_has_a_result` in `past_work.rs`. What is left is the known issue working-relay-has-no-result |
| [cache-never-refilled](bugs/cache-never-refilled.md) | `a_cache_that_is_cleaned_is_filled_again` in `workers/main.rs` |
| [detached-queue-lost](bugs/detached-queue-lost.md) | `a_new_keeper_goes_on_with_a_detached_sweep_but_not_with_one_that_was_stopped_or_cancelled` in `workers/main.rs` |
| [full-blocks-reads](bugs/full-blocks-reads.md) | `while_most_disks_are_full_reads_go_on_and_stay_right` in `keepers/disks.rs` |
| [full-restart-stuck](bugs/full-restart-stuck.md) | `results_are_listed_by_a_lone_keeper_that_starts_on_a_full_disk` in `keepers/disks.rs`, and `a_full_disk_refuses_writes_and_still_serves_after_a_restart` in `shelves/starting.rs` |
| [hunt-ends-detached](bugs/hunt-ends-detached.md) | `a_hunt_that_ends_leaves_the_jobs_of_a_detached_sweep` in `workers/main.rs` |
| [lost-input-hangs](bugs/lost-input-hangs.md) | `a_damaged_input_that_workers_need_ends_the_sweep_by_its_name` in `workers/main.rs` |
| [one-link-stalls](bugs/one-link-stalls.md) | `one_link_between_two_machines_breaks` in `fleet/main.rs` |
| [rerun-waits-forever](bugs/rerun-waits-forever.md) | `a_rerun_that_looks_at_a_new_path_is_nondeterministic` in `crates/sweep/src/tests/waits.rs` |
| [reset-forgets-deaths](bugs/reset-forgets-deaths.md) | `a_seed_that_takes_the_keeper_down_with_each_worker_is_set_aside` in `workers/blame.rs` |
| [skewed-waits](bugs/skewed-waits.md) | `a_wait_that_is_dated_in_the_future_hides_no_other` in `crates/sweep/src/tests/waits.rs` |
| [stalled-keep-permits](bugs/stalled-keep-permits.md) | `a_machines_extra_workers_get_jobs_only_while_a_processor_is_idle` in `crates/sweep/src/tests/dispatch/mod.rs` |
| [branch-not-repaired](bugs/branch-not-repaired.md) | `a_branch_and_an_input_that_only_it_has_read_are_repaired` in `stores.rs` |
| [copy-verified-unread](bugs/copy-verified-unread.md) | `a_copy_of_hard_links_is_a_store_of_its_own` in `stores.rs`. Workers no longer take part in `verify` |
| [finished-before-synced](bugs/finished-before-synced.md) | `nothing_is_reported_before_it_is_synced` in `stores.rs` |
| [forked-store-dies](bugs/forked-store-dies.md) | `an_old_disk_and_a_lagging_keeper_make_no_majority` in `keepers/starts.rs` |
| [old-disk-votes](bugs/old-disk-votes.md) | `an_old_disk_and_a_lagging_keeper_make_no_majority` in `keepers/starts.rs` |
| [status-too-early](bugs/status-too-early.md) | `no_blob_is_lost_if_disks_are_replaced_on_the_word_of_the_status_under_load` in `shelves/mending.rs` |
| [verify-skips-rot](bugs/verify-skips-rot.md) | `a_rotten_trace_is_made_again_by_a_worker` in `workers/main.rs`, and `a_rotten_trace_is_made_again_though_its_seed_once_had_a_failed_attempt` in `stores.rs` |
| [worker-keeps-old-files](bugs/worker-keeps-old-files.md) | `a_worker_follows_a_ledger_that_is_emptied_and_uses_none_of_the_old_files` in `workers/stale.rs` |
| [bind-uploads-unread](bugs/bind-uploads-unread.md) | `a_sweep_uploads_no_file_that_was_only_looked_at` in `confinement.rs` |
| [cluster-overwrites](bugs/cluster-overwrites.md) | `a_cluster_serves_a_sweep_and_still_has_it_after_a_restart` in `shelves/sweeps.rs` |
| [gate-port-starved](bugs/gate-port-starved.md) | `a_keeper_answers_however_many_strangers_connect` in `keepers/access.rs`, which is new |
| [layout-link-escapes](bugs/layout-link-escapes.md) | `no_link_in_an_unpacked_image_leads_out_of_it` in `confinement.rs`, and `the_name_of_an_archive_can_not_make_a_folder_the_image` in `confinement.rs` |
| [metrics-port-stalls](bugs/metrics-port-stalls.md) | `idle_connections_to_the_metrics_port_take_few_descriptors` in `workers/main.rs` |
| [node-folder-public](bugs/node-folder-public.md) | `no_other_user_can_read_a_servers_keys` in `keepers/access.rs`, which is new |
| [reader-key-writes](bugs/reader-key-writes.md) | `only_an_owner_submits_and_a_reader_is_no_worker` in `fleet/security.rs` |
| [shrink-result-unconfined](bugs/shrink-result-unconfined.md) | `no_variant_of_a_strangers_run_is_shown_an_unlisted_file` in `confinement.rs` |
| [store-index-bomb](bugs/store-index-bomb.md) | `a_reader_holds_no_bomb_in_memory` in `confinement.rs`, and `a_trace_unpacks_only_in_proportion_unless_we_padded_it` in `crates/sweep/src/tests/hostile.rs` |
| [checker-not-installed](bugs/checker-not-installed.md) | `a_machine_that_lacks_the_checkers_interpreter_gives_no_verdict_and_needs_no_retry` in `workers/blame.rs` |
| [full-disk-blamed](bugs/full-disk-blamed.md) | `a_server_may_give_up_in_its_own_words_if_no_call_has_failed` in `evidence.rs` |
| [healthy-set-aside](bugs/healthy-set-aside.md) | `a_seed_outlasts_any_number_of_workers_that_would_have_died_of_any_seed` in `workers/blame.rs` |
| [late-result-ignored](bugs/late-result-ignored.md) | `a_late_result_that_disagrees_is_in_the_verdict` in `workers/main.rs` |
| [read-error-fails](bugs/read-error-fails.md) | `an_error_of_the_real_disk_while_a_run_is_judged_is_no_failure_of_the_run` in `sweep.rs` |
| [restart-hides-assert](bugs/restart-hides-assert.md) | `a_restart_policy_excuses_no_death` in `ends.rs` |
| [rotation-makes-ready](bugs/rotation-makes-ready.md) | `a_copy_of_a_log_is_not_written_again` in `logs.rs` |
| [sick-worker](bugs/sick-worker.md) | `a_sick_worker_leaves_its_seeds_to_one_that_is_busy` in `workers/blame.rs` |
