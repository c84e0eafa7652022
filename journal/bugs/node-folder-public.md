# Every local user could read a store node's keys

**How it showed.** systemd made the node's folder with mode 755, and the monitor's database in it holds every cephx key.

**Cause.** Only a folder that the node made itself got mode 700.

**Fix.** The node takes its folder through `private::folder`, which always sets the mode, and the unit has `StateDirectoryMode=0700`.

**Test.** `a_node_makes_its_folder_private_and_answers_however_many_strangers_connect` in `tests/tests/gate.rs`.

**Cost.** The folder must belong to the user who runs the node. Keys that have been read stay valid: only a new plan, and so a new store, changes them.

**Found by** the review that began this round of fixes.
