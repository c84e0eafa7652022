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
| limits on processors, a Compose service's sysctls, a Job's next pod and its `emptyDir` | open. Each needs a field in a container's plan, and so a new format. A stop at a read of `cpu.max` would end every JVM, and a Compose file has no `--without` |
| the runtime's default seccomp profile, a Compose service's own, the command's id | open, and not tried |

**Test.** `containers.rs`: `shared_memory_has_64_mebibytes_by_default` and the two after it. `import_forms.rs`. `network_policies.rs`: `a_policy_guards_datagrams_but_not_their_answers`. `tests/known_bugs/connectors/omitted-limits-pass` is expected to fail.

**Cost.** A chart with sysctls needs `--without`. A claim that is mounted only in several parts has its home in `/.volumes`.
