# A key that was private by its folder or its group was shared

**How it showed.** A key of mode 644 in a folder of mode 700 lay in a store and a bundle that all could read. One of mode 640 became readable by the store's group, which was another.

**Cause.** [Only the file's own bits counted](private-file-shared.md).

**Fix.** The folders on the way count too, and a group keeps its rights only if it is the file's (`untrusted/src/readers.rs`). The scenario's folder and its parents don't count: homes are mostly closed, and a CI job that sweeps in `/root` must still hand its store to another user.

**Test.** `a_key_may_be_private_by_its_folder_or_its_group_but_not_by_the_scenarios_folder` in `tests/tests/private_files.rs`.

**Cost.** A program from a closed home makes the store of a scenario outside that home private. A file that only the scenario's own folder protects is still shared.

**Found by:** two independent tests of the stores.
