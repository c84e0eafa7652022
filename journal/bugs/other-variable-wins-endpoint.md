# `AWS_ENDPOINT_URL_S3` silently replaced `AWS_ENDPOINT`

**Found by:** a review of the code of sweeps.

**How it showed.** By reading: with both set, a sweep went to the server that the manual doesn't speak of, and had no failover.

**Cause.** The client library prefers Amazon's own variables.

**Fix.** Two that differ are refused. To prefer ours would have made existing stores seem empty.

**Test.** `two_variables_that_name_different_servers_are_refused` in `crates/store/src/store/bucket/address.rs`.

**Cost.** None.
