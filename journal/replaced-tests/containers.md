# Tests that changed with containers and shared volumes

The first five were checked by an independent test of containers. None that must fail has come to pass.

| test | change | verdict |
|---|---|---|
| `containers.rs`, `a_change_stays_out_of_a_mount_that_covers_it` | it finds the mount point that it used to make | as strict: the owner and the file must still stay out |
| the known bugs `omitted-limits-pass` and `shared-folder-time-stands` | their cases are ordinary tests, and narrower scripts remain | as strict |
| `files_have_quotes_comments_and_references` | moved | the same |
| `variants::hosts_that_are_left_keep_their_plans_addresses_and_paths` | a partition that can be healed lies in its host's plan | as strict: exactly that fault goes, and the rest is equal |
| the damaged manifests in `manifests.rs` | the pod's mark is another character | the same |

That test's own [fix](../bugs/folder-kind-stops-a-run.md) changed two more. A folder's time now reaches the other copies, so both hold the notice back.

| test | change |
|---|---|
| `shared_volumes.rs`, `a_run_stops_if_a_folders_time_stands_still_through_anothers_change` | its two cases that must stop have a long latency, and a third uses up the folder's notices. With a short latency, a new test demands that the time moves |
| the known bug `shared-folder-time-seen-once` | it has a latency of 3 s, and still fails |

It also changed `broken_imports.rs`, `a_liveness_probe_rescues_a_server_that_hangs_once`. BusyBox's `timeout` ends that server from a process that is no ancestor, and the rule for ends now leaves that undecided. With the same workload, the test demands that question, and then a pass with the entry of `allow` that it prints.
