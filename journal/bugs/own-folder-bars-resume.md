# A sweep's own folder kept it from going on

**How it showed.** With `include: [.]` and `--store out/store`, the same command was refused the second time: "started with other files".

**Cause.** The sweep listed the scenario's folder, and then made `out` in it.

**Fix.** The folders on the way to a store are made before any file is listed, for a hunt too.

**Test.** `the_folders_on_the_way_to_a_store_do_not_keep_its_sweep_from_going_on` in `tests/tests/hidden_files.rs`.

**Cost.** None.

**Found by:** an independent test of sweeps and hunts.
