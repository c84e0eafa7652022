# A master that stopped its worker passed on that excuse

**How it showed.** A daemon printed a fatal error, stopped its worker, and exited with 1, as that had in its handler. The run passed. So did the holder of the `ready` port that killed a child and exited with 137.

**Cause.** The status counted as passed on, and its first owner had obeyed an ancestor.

**Fix.** A process that nobody has signalled, in a service that is up, passes on no status of a child that obeyed an ancestor. It is judged by itself.

**Test.** `borrowed_excuses::a_process_answers_for_the_status_of_a_child_that_it_has_stopped`.

**Cost.** A wrapper that nobody waits for is asked about if its script signals only the child.

**Found by** an independent test of verdicts.
