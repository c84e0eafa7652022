# A line that `sendfile` had read was not masked

**How it showed.** A first start sent its log to `gzip` with `sendfile`. The second unpacked it and hung, and the run passed.

**Cause.** The pipe is lent the file's own page, and so [the masked run](packed-line-makes-ready.md) saw the real line there.

**Fix.** A masked run copies what it splices from a file.

**Test.** `logs::an_old_line_that_is_mapped_or_was_packed_away_does_not_make_a_hung_server_pass`.

**Cost.** In a masked run a pipe doesn't show a later write to the file.

**Found by:** not recorded.
