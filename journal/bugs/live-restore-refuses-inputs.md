# A backup that was restored over running keepers stopped new sweeps

**How it showed.** `rsync --delete` removed the keepers' `drafts/` folders. New sweeps then exited with 4, while `fleet status` said whole.

**Cause.** Only a keeper's start made that folder.

**Fix.** A keeper makes `drafts/` and `inputs/` again whenever it receives or lists inputs. It doesn't if its label has gone too, since it would then refuse its emptied folder as somebody else's.

**Test.** `inputs::a_running_keeper_makes_its_folders_again` in `tests/tests/keepers`.

**Cost.** A few more calls for each input.

**Found by** an independent test of the fleet.
