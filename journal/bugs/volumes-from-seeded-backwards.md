# An inherited volume was filled from the heir's image

**How it showed.** With `nginx: { volumes_from: [web] }`, web lacked its own files and was blamed.

**Found by:** an independent test of import.

**Cause.** The first service by dependency, and then by name, fills a volume. `volumes_from` was no dependency, as it is in Compose.

**Fix.** It is one, as a link is.

**Test.** `containers.rs`: `the_owner_of_inherited_volumes_fills_them_and_nobody_fills_a_bind`.

**Cost.** None. Between services with no dependency the name still decides, also under `network_mode: service:`.
