# Docker's names with a network's name appended didn't resolve

**How it showed.** etcd advertised `etcd0.etcd`, which nobody could look up, and `import` had said nothing.

**Cause.** Only the bare names became aliases.

**Fix.** Each name of a container is an alias also with the real name of each of its networks.

**Test.** The shop in `compose.rs` calls its services by such names.

**Cost.** None.

**Found by** a trial of real set-ups before this fix was planned.
