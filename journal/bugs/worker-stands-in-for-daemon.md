# A worker stood in for the master of a daemon

**How it showed.** A daemon's master exited with 0 after 5 s, and the run passed since one worker had its socket.

**Cause.** A daemon that forks twice hands its socket on alike. A limit on the time only moves the bug to a master that exits sooner.

**Fix.** The launcher's exit is undecided unless the process that remains was the first to show the sign of `ready`.

**Test.** `borrowed_excuses::what_a_launcher_leaves_passes_only_if_it_is_known_to_be_the_server`.

**Cost.** A server that listens before it forks, as `nginx` does, needs one entry of `allow`. That entry then also covers a master that leaves exactly one worker.

**Found by** an independent test of verdicts.
