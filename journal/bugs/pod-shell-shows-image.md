# A pod's shell showed the untouched image

**How it showed.** A file that the container had rewritten had its old text.

**Found by:** an independent test of the clients and connectors.

**Cause.** The shell started in the host's tree, which only holds the volumes.

**Fix.** It gets the root, the user and the variables of the main container, or until that starts the root of the latest init container.

**Test.** `pods.rs`: `orders_shells_and_kept_files_are_the_main_containers`.

**Cost.** None.
