# An expired key was taken for an outage

**How it showed.** S3 answered 400 with `ExpiredToken`. Tidelock tried for 20 s, and exited with 4.

**Cause.** A refusal was known only by the statuses 401 and 403.

**Fix.** S3's codes for a refused key count with any status.

**Test.** `a_refused_key_is_known_by_its_code` in `crates/store/src/store/bucket/endpoint.rs`.

**Cost.** None.

**Found by:** an independent test of what Tidelock assumes of disks and buckets.
