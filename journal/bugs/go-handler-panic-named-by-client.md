# A panic in a handler of Go's was named by its client

**How it showed.** All nil pointers in `net/http` handlers were one failure, with a signature for each client's address.

**Cause.** The pattern for UBSan took `12.0.0.1:46922: runtime error` for a file and a line, so no frame was read.

**Fix.** A file's name ends with a letter, and the frames are read whatever the line itself names. See [evidence](../title-and-evidence.md).

**Test.** `panics_of_go` in `different_bugs.rs`.

**Found by** an independent test of nightly hunts.
