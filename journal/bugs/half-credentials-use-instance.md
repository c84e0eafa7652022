# Half a role's variables fell back to the instance's role

**How it showed.** With `AWS_METADATA_ENDPOINT` and `AWS_ROLE_ARN` set, but no token file, the client would have used the instance's own role. Incomplete variables without that endpoint were refused already.

**Cause.** Any whole source excused one that was only begun.

**Fix.** The metadata service counts only if no other source is begun.

**Test.** `a_store_with_no_whole_credentials_is_refused` in `store/src/store/bucket/address.rs`, which tests the choice and sends nothing.

**Cost.** None.

**Found by:** a comparison of the check with the client library's source.
