# Relative docker config lost

**How it showed.** With a relative DOCKER_CONFIG or REGISTRY_AUTH_FILE, a pull fails as unauthorized.

**Fix.** None has been tried yet, so it is open.

**Test.** None yet. It was shown twice by hand.

**Found by** an independent test of import and the pytest plugin.
