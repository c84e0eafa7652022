# A container's command as process 1

**The problem.** A command that would take its own stale pid file for a rival's passed, and init systems in images insist on being process 1. No stop can tell when that matters, since every shell asks for its id.
The [guards for containers](bugs/omitted-limits-pass.md) found it, and left it open.

| option | verdict |
|---|---|
| answer 1 to `getpid` | The id also lies in futexes' words, signals, credentials, locks and `/proc`. glibc's robust mutexes would break at once |
| swap the two ids at every boundary | It touches all the places that a namespace does, but a script's server would get a new id at each start. In Docker it gets the same one, which is what makes stale files dangerous |
| give tasks the container's ids, also in the trace | Two containers of a pod, and two starts of one, would share ids. Every reader of the trace takes them for unique |
| **translate at the boundary** | Chosen. The kernel and the trace keep the host's ids, and a process has a `View`, which by default changes nothing |

A namespace remembers the ids of tasks that have ended, since a group, a queued signal or a lock can outlast its task. That costs about 20 bytes for each task that a start has ever had.

**Adoption must not change a verdict.** A shell that is process 1 reaps every orphan without a glance. By the rule for statuses that a script collects, a daemon's failure would then have passed, where it was undecided before.
So the supervisor asks for a process's *guardian*, which for an adopted orphan is still the host's init, and such a reaping isn't recorded as a collection.

**The oracles** are a program that prints ids, under Linux's `unshare --pid`, and 16 of the conformance guests, which must print the same inside a namespace as outside (`tests/tests/process_one.rs`).

**Still different from Docker:** the second id is 2, where runc's own threads use a few up. `/proc/self/ns/pid` has the host's number.

## User namespaces

A browser tries `clone(CLONE_NEWUSER)` and does without. A container with the default profile already got `EPERM`. Other hosts are now machines with `user.max_user_namespaces=0`, which is a common setting, and is what that file says.
A caller without `CAP_SYS_ADMIN` gets Linux's `EPERM` for the other kinds. Only a request that Linux would grant stops the run.
