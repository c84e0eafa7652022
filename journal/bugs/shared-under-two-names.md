# A volume under two names was not shared

**How it showed.** Two keys with one `name`, a bind through a link, and a secret's file in a bound folder each gave private copies, with no stop.

**Found by:** an independent test of import.

**Cause.** `import` compared keys and paths as they were written, and only those of `volumes`.

**Fix.** It goes by `name` and by real paths, and takes configs and secrets for read-only binds.

**Test.** `containers.rs`: `a_volume_is_shared_under_any_of_its_names`.

**Cost.** None.
