# Two clients that one script started were paired as one

**How it showed.** A correct store was reported as not linearizable.

**Cause.** The trace filed all output under the scenario's process, and said nothing of the real writer.

**Fix.** `Event::Output` has the `writer`. A completion goes to its writer's operation, else to the only one in progress, and else the check is
undecided.

**Test.** `the_children_of_one_script_are_clients_of_their_own`, `clients_with_no_name_are_told_apart_by_their_writers`.

**Cost.** The trace's format, and so every digest.

**Found by** the review that began this round of fixes.
