# Each run in a folder on NFS had another digest

**How it showed.** Three runs of one Python script had three digests, and none could be replayed.

**Cause.** The engine keeps nameless files beside the run. NFS and FUSE keep a removed file that is still open under a name such as `.nfs00000000001a2b3c00000007`, and Python lists its script's folder.

**Fix.** Guests see no such name, whoever has the file open, so another run or an editor in the same folder changes nothing either. A nameless file among the user's files now begins under a hidden name. Where `O_TMPFILE` is lacking it had begun under a visible one.
To move the files into the run's draft was weighed. That would have left other programs' removed files in sight, and could leave one of ours in the finished run.

**Test.** `what_a_network_file_system_keeps_of_a_removed_file_changes_no_digest` in `hidden_files.rs`. It was also tried on a FUSE mount. The names of SMB and AFS were not tried.

**Cost.** An input can't have such a name.

**Found by:** an independent test of assumptions about the machine.
