# A bucket's error printed the session token

**How it showed.** S3 repeats a request's token in `SignatureDoesNotMatch` and `ExpiredToken`, and the error was printed whole. This was shown on a stand-in.

**Cause.** The problem's text was the library's, which has the answer's body.

**Fix.** Of a body only the code and the message are kept, or a proxy's title.

**Test.** `an_error_does_not_repeat_the_request`, in the crate `store`.

**Cost.** None.

**Found by** an independent test of the guards.
