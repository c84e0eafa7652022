# Some omitted limits still change a verdict

**How it showed.** A service wrote 80 MiB to `/dev/shm`, which has 64 in Docker, and the run passed.

**Found by** the author of [the other guards](../container-guards.md), by going through the importer's omissions.

**Cause.** The importer only named these keys, and knew none of these defaults.

**Fix.** In part.

| behaviour | now |
|---|---|
| [written sizes, `pids_limit`](mount-sizes-pass.md), `/dev/shm`, claims' sizes | exact, or a stop with `MountFull` |
| `dnsPolicy`, with `hostNetwork` too, `dnsConfig`, `dns_search`, `dns_opt` | exact. A pod whose first name server is outside is refused |
| datagrams that a NetworkPolicy forbids | a stop, unless the pod has read one of that flow |
| a pod's sysctls, and its own seccomp or AppArmor profile | refused |
| limits on processors | `cpu.max` shows them. Nothing is throttled |
| a Compose service's sysctls | the host's `sysctls`, which are obeyed or stop the run. One that Docker would refuse is refused |
| a Compose service's own seccomp or AppArmor profile | refused |
| the runtime's default seccomp profile | its errors, by moby's `default.json`, but for families of sockets. As a real filter it would have kept every imported host off the fast path; it costs one look at a table in each other call |
| a Job's next pod | a try removes what the earlier ones have added to `emptyDir`s and `/dev/shm`. If they have changed an init container's files, or a second container may have used theirs, the run stops with `JobVolume` |
| a pod's restarts | they back off as in the kubelet's `doBackOff` |
| the command's id | [exact](../namespaces-of-ids.md) |

**Test.** `containers.rs`: `shared_memory_has_64_mebibytes_by_default` and the two after it. `container_limits.rs`. `import_forms.rs`. `network_policies.rs`: `a_policy_guards_datagrams_but_not_their_answers`.

**Cost.** A chart with sysctls needs `--without`. A claim that is mounted only in several parts has its home in `/.volumes`. A service that needs io_uring needs `seccomp=unconfined`, as under Docker.
