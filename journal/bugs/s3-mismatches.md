# The S3 client misread three of Amazon's answers

**How it showed.** Against a bucket that answers as Amazon documents: a 409 on a conditional write ended the sweep, a 503 on any page of a listing started it over until the patience ran out, and a wrong key was tried for 20 s like an outage.

**Cause.** `object_store` reports a 409 as "already exists", though nothing was written. A listing was one request to our retry loop. And no status but 501 was final.

**Fix** (`store/src/store/bucket`). A 409 is tried again. A listing goes on after the last key that it got, with its patience renewed. A 401, a 403 and `NoSuchBucket` end the command with status 2, except for `RequestTimeTooSkewed`.

**Test.** `tests/tests/buckets.rs`, against a bucket of our own in `tests/src/bucket.rs`. Amazon's S3 has never been tried.

**Found by** a review of the client against Amazon's documentation.
