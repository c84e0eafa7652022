# A joined service had no `/scenario`

**How it showed.** A container with a `machine` of its own lacked its host's folder, and the files of the scenario that its arguments name.

**Cause.** Both were laid only in the host's own root.

**Fix.** It borrows the host's folder, as a pod's container does, and a named file is bound in the root of the container that names it.

**Test.** `each_has_the_hosts_folder_and_the_files_of_the_scenario_that_it_names` in `tests/tests/joined_services.rs`.

**Found by:** not recorded.
