# A shrunk scenario had `{seed}` as a number

**How it showed.** A sweep of the scenario that `shrink` had printed gave every seed the failing seed's workload, and passed after a rebuild that only moved the bug.

**Cause.** A host that leaves its group has all its placeholders written as values.

**Fix.** `{seed}` is written as itself, also within lists and arithmetic. If a name in DNS has it, all its uses are still written as values, since they must agree.
Within a host's name it is a value, as a `{pick}` is: the first version broke such a name, and an independent test found that `shrink` then removed no host.

**Test.** `variants::a_variant_with_fewer_hosts_gives_every_seed_its_own_seed`, in the crate `scenario`.

**Cost.** None.

**Found by** an independent test of the clients.
