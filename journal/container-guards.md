# Where a host differs from a container

**The problem.** The importer printed what it left out, and the run then passed whether that had mattered or not. Most real files have a shared volume or a limit on memory, so refusing them was no cure.

| difference | chosen | passed over |
|---|---|---|
| A shared volume | Each host records when it first changed each path, and between which times it looked there. The verdict stops the run as of the first look that missed a change | Stopping at any write, which ends every system with a common folder of logs. Notices of changes, which miss two hosts that take one lock within the latency. Really sharing files, which breaks the rule that only packets join hosts |
| A limit on memory | A stop once the container has written to more, or a kill if the pages of one process that hold data, or whose own stores were seen, come within a 64th of it. First stores are trapped, in chunks of a 4096th of the limit. What is shared counts once, and stacks and tmpfs don't count | Killing there, though chunks overstate. Counting allocations, which stopped JVMs and preforking servers. Asking the real machine, which is not deterministic. Counting pages that aren't zero, which misses a buffer of zeros |
| Separate networks | A stop if two such hosts have sent to each other | A partition, which counts as a fault, and which a correct system never meets |
| A NetworkPolicy | The importer works out the open ports for each pair of workloads, and the client's host stops at a TCP connection or a datagram beyond them, unless that answers one | Dropping packets, which needs connection tracking |
| Capabilities, `ulimits` | Exact, with the runtimes' default set, which was recalled and not read | |
| Process 1 | Its signals are exact. A crash stays a crash, though Linux would turn an abort into a segmentation fault | A namespace of ids, which every call that takes an id would have to know |
| `preStop` | A probe that the graceful restart waits for, within its grace | |

The guards err on the side of stopping. A page that a mapping may store into counts as changed. Only `__pycache__` is exempt, because services that bind one folder of source all write that.

The tests run PostgreSQL within a limit of 192 MiB, etcd within 128, Redis within 64 and nginx within 32.

A pod that turns unready for good still passes. Standbys do that on purpose, and Kubernetes takes it for no failure.

## Hosts' copies, where a new rule of copying was no option

Four more differences of shared volumes were met without one. [Mount points](bugs/shared-mount-point-missing.md) use the notice of a new folder. [The order at a power cut](bugs/shared-mkdir-overtakes-rename.md) is kept by losing more.
[A stale secret](bugs/own-secret-misses-write.md) and [a folder's time](bugs/shared-folder-time-stands.md) stop the run. The last shows where such guards end: a record has the call, and not which of its answers the program used.
