# A data file pushed out a server's fatal message

**How it showed.** A server named a full disk, saved its list of members 50 ms later, exited, and was blamed for not naming the error.

**Cause.** The last words of a service were all text that it had written to any file.

**Fix.** [Only output and listed logs are what a program said](../unlisted-text.md).

**Test.** `unlisted::rows_of_a_data_file_push_out_no_message`.

**Cost.** A second reason that goes only to an unlisted file no longer spoils the first.

**Found by** a trial as a new user.
