# The excuse for Redis's saving child covers a failed daemon

**How it showed.** A forked daemon that its parent releases by SIGUSR1 or SIGUSR2 may fail within the next second, and the run passes.

**Cause.** `is_dismissed`, in `supervisor/daemons.rs`, excuses any status of a mere fork within a second of such a signal from its departing parent. The bug came with that excuse.

**Fix.** [Ends are judged by facts](../ends-by-facts.md). Only an exit inside the handler of an ancestor's signal passes, which still covers Redis's saving child.

**Test.** `descendants::a_fork_may_exit_as_it_likes_only_inside_the_handler_of_an_ancestors_signal`.

**Cost.** Perl and Python run their handlers after the real one has returned, so their forks are asked about.

**Found by:** an independent test of the last fixes.
