# A pod's log behind a link was not heard

**How it showed.** A forbidden line passed, in a volume to which a listed folder led by a link.

**Found by:** an independent test of the clients and connectors.

**Cause.** Listed paths were resolved in the host's tree, which has none of a container's links.

**Fix.** They are resolved in each container's tree too.

**Test.** `pods.rs`: `a_log_counts_behind_a_containers_link_or_mount`.

**Cost.** Not measured.
