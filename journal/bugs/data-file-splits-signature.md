# Rows of a data file became signatures

**How it showed.** One bug had about 14 signatures in 20 seeds, each a row that the server had flushed on its way out.

**Cause.** The last words of a service were all text that it had written to any file.

**Fix.** [Only output and listed logs are what a program said](../unlisted-text.md).

**Test.** `unlisted::rows_of_a_data_file_make_no_signature`.

**Cost.** The exit of a server that logs only to an unlisted file has no message in its signature. The failure names the file.

**Found by** a trial as a new user.
