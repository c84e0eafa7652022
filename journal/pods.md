# Pods, made exact

**The problem.** A Service was a fixed DNS alias, a probe ran until its first success, and a container kept its root. Broken charts passed, and the chart that `helm create` makes failed.
Nearly every chart has a Service and probes, so refusing them was no cure, and a stop by name would have ended most runs under chaos.

| question | chosen | passed over |
|---|---|---|
| Who knows which pods are ready? | Each pod sends a notice of each change to all hosts: N² notices for N hosts | A collector, which adds a hop and could be overtaken by a barrier |
| Where does a Service's address lead? | It is replaced in `connect` and `sendto`, and put back in `getpeername` and `recvfrom` | DNS alone, which can't forward ports and leaves cached addresses wrong. Rewriting packets, which needs connection tracking and hides the peer from faults |
| How is a root renewed? | A tree for each start, which borrows the host's mounts | Replacing the host's root, which can't be done beside a running sidecar. Undoing one container's writes, which needs a journal by writer |
| Who makes a network probe? | The supervisor, on the host's own stack | The image's curl or wget, which many images lack. HTTPS still needs curl |
| Is a liveness kill a failure? | Only if the probe never succeeded, or has ended two starts since | Always, which fails servers that rely on it. Never, which passes a crash loop |

The probes' rules, the endpoints, the variables, the order of hooks and Docker's health checks were read in the sources of Kubernetes, Helm and Moby. No cluster was run.
Four things were recalled, and not read: the 50 s for a lost node, Helm's poll of 2 s, its order of hooks by kind before name, and the timing of Docker's start period. The sources that were at hand differ in the last two.
Traffic through UDP or sticky Services has no test yet.

**Left for [later](container-guards.md).** Memory limits, volumes that Compose services share, process 1, the growing delay of restarts, and `preStop`. The cost of probing for the whole run was not measured.
