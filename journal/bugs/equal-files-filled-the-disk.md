# Keeping equal files once ended a run on a nearly full disk

**How it showed.** 100 hosts each wrote a file of 1 MiB, with memory to spare and 40 MiB of disk. The run ended with exit 4 and "No space left on device". It had passed before equal files were spilled.

**Cause.** Merging pages left the disk's last 2 GiB alone, and spilling equal files did not. One equal page is enough to spill a whole file, and a spilled file that is mapped again has its own copy on the disk.

**Fix.** One rule says whether the spill file takes what is equal, for pages and for files.

**Test.** `tidying::equal_files_stay_in_memory_if_the_disk_is_nearly_full`.

**Cost.** One `fstatvfs` for each file that is found to be common.

**Found by** an independent test of large runs.
