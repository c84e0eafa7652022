# A run that was abandoned could make a launcher start again

**How it showed.** With two launchers under chaos, `trace scenario` gave a scenario with another digest, in one seed of 215. By hand: listing a fault that never strikes made a launcher run twice.

**Cause.** A run that lacks a daemon [begins again](one-daemon-stays-down.md) with the numbers of all its doubts, though the first of them changes all that follows. A number from the abandoned part stayed in force,
and a job's proper end after an error of the disk then counted as a lost daemon.

**Fix.** Whenever a launcher is held down at another time than that of its number, the control is asked whether it has so many daemons at that age. If not, the number ends there, and the run begins again and asks as for any doubt.
So each such restart has the control's word, whatever was tried before.

**Not chosen.** Taking only the earliest doubt of each run. A world with hundreds of launchers would begin again hundreds of times.

**Test.** `endings::a_run_that_was_abandoned_makes_no_launcher_start_again`.

**Cost.** One more control for a run in which a launcher is held down twice. One that leaves both daemons and jobs may begin again more often, and its digest may change.

**Found by:** not recorded.
