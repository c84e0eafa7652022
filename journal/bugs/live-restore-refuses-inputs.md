# Live restore refuses inputs

**How it showed.** A backup that is restored over running keepers with `rsync --delete` removes their drafts/ folder. New sweeps then exit with 4, while `fleet status` says whole. Only a keeper's start makes that folder.

**Fix.** None has been tried yet, so it is open.

**Test.** None yet.

**Found by** an independent test of the fleet.
