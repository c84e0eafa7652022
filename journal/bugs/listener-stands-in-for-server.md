# A helper that listened stood in for the server

**How it showed.** `exporter & exec server` passed though the server exited with 0 at once.

**Cause.** With no port or line in `ready`, any listener was taken for a server that had gone into the background.

**Fix.** The exit is undecided unless `ready` names a port or a line. The line counts only if it comes after the launcher's exit, since the launcher may have written it too.

**Test.** `borrowed_excuses::what_a_launcher_leaves_passes_only_if_it_is_known_to_be_the_server`.

**Cost.** A server that goes into the background needs such a `ready`, or one entry of `allow`.

**Found by** an independent test of verdicts.
