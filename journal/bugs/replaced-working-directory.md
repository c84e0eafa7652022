# A host that replaced its working directory lost what it then saved there

**How it showed.** After `rm -rf ~; mkdir ~`, or after `mv` had swapped another folder in, later processes started in the old folder, even after a reboot. `hosts/NAME/` got the old folder's files, or none.

**Found by** an independent tester of the kernel.

**Cause.** The kernel kept the directory that it had made at the first boot, and never looked its path up again.

**Fix.** Once that directory has left its path, each start and the export look the path up. If no folder is there, the export warns and stores nothing of it, and a process starts in the first one, as a shell's child would.

**Test.** `settings.rs`: `a_working_directory_that_was_replaced_is_found_by_its_path`.

**Cost.** Digests change for hosts that replace it. One that only renames it needs `keep` to have its files stored.
