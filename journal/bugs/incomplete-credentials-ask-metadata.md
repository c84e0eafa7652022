# Incomplete `AWS_` variables would have led to the metadata service

**How it showed.** It was not run. By the client's source, a token file with no role, or `AWS_SKIP_SIGNATURE=false`, leaves it to ask the instance's metadata service.

**Cause.** Any one variable counted as credentials.

**Fix.** A source counts only with all its variables, and the refusal names them.

**Test.** `a_store_with_no_whole_credentials_is_refused` in `crates/store/src/store/bucket/address.rs`, which sends no request.

**Cost.** None.

**Found by:** an independent reading of the S3 client's source.
