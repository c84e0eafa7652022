# An io_uring request didn't see an earlier one's write in a mapping

**How it showed.** A linked request sent old bytes from a mapping, or got `EFAULT`.

**Cause.** Mappings followed their files only when the whole call was over.

**Fix.** The work that waits for the present process is done after each request.

**Test.** `a_linked_request_finds_an_earlier_ones_write_in_a_mapping` in `files.rs`, which compares with Linux.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
