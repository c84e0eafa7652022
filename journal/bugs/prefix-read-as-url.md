# `s3://b/build#41` and `s3://b/build#42` were one store

**How it showed.** `results` of the second printed the first one's passes.

**Cause.** The location is parsed as a URL, which drops a fragment, dots and some white space.

**Fix.** Such a prefix is refused. Other special characters are still stored percent-encoded, since existing stores and fleets' buckets would seem empty under a literal prefix. So `a b` and `a%20b` were [still one store](encoded-prefixes-collide.md).

**Test.** `a_prefix_that_a_url_would_shorten_is_refused` in `crates/store/src/store/bucket/address.rs`.

**Cost.** A store that was made as `build#41` must be named `build`.

**Found by:** an independent test of what Tidelock assumes of disks and buckets.
