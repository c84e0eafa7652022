# An order ran in an ended init container

**How it showed.** `order run` on a pod didn't see the server's volume, so a test that searched its log passed.

**Found by:** an independent test of the clients and connectors.

**Cause.** A command joined the host's first process, and containers had come to have mounts of their own.

**Fix.** The importer marks a pod's `main` container, as `kubectl exec` would choose it.

**Test.** `pods.rs`: `orders_shells_and_kept_files_are_the_main_containers`.

**Cost.** None.
