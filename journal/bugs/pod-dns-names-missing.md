# Pod dns names missing

**How it showed.** A pod's name under pod.cluster.local doesn't resolve, and import doesn't say so.

**Fix.** None has been tried yet, so it is open.

**Test.** `tests/known_bugs/imports/pod-dns-names-missing/run.sh` is expected to fail, and its first comment has the likely cause.

**Found by** an independent test of import and the pytest plugin.
