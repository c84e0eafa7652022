# A relative DOCKER_CONFIG was lost

**How it showed.** With a relative `DOCKER_CONFIG` or `REGISTRY_AUTH_FILE`, a pull failed as unauthorized.

**Found by** an independent test of import and the pytest plugin.

**Cause.** skopeo made its copy with the draft's folder as its working directory.

**Fix.** It keeps the caller's, and is given the draft's path.

**Test.** `registry.rs`: `a_relative_folder_has_the_login_and_a_rotten_archive_is_pulled_again`.

**Cost.** None.
