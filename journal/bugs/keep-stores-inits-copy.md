# A checker got an init container's copy

**How it showed.** Both containers wrote a kept path, and the run stored the stale file.

**Found by:** an independent test of the clients and connectors.

**Cause.** Of the files at one path, the first container's won.

**Fix.** The main container's comes first, and then the later containers'.

**Test.** `pods.rs`: `orders_shells_and_kept_files_are_the_main_containers`.

**Cost.** None.
