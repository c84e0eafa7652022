# `AWS_ENDPOINT_URL_S3` could name no plain HTTP store

**How it showed.** Nothing was sent, and after 20 s the command exited with 4 and "builder error".

**Cause.** `object_store` keeps that variable under a key of its own, which we never read, so HTTP was not allowed for it.

**Fix.** That key is read first, and each address is given to the client under it.

**Test.** `each_of_amazons_variables_names_a_plain_http_store` in `buckets.rs`.

**Found by** a review of the code.
