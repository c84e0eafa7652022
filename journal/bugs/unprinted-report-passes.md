# A report passed in a binary file or a mapped log

**How it showed.** A server logged a failed assertion through a mapping, or to a file with a binary header, and went on.

**Cause.** Only calls were heard, and only until a file looked binary.

**Fix, in part.** Binary files are searched for text that touches a newline. The pages that a process has stored into are read when it ends, or when their file's last mapping goes. Programs hold the words of their own reports, so what is found in either place waits until its writer has done, and is dropped if the mark of a program or an archive has come with it. A look at the first bytes wouldn't do, since a linker writes its header last.

**What is left.** A report that is compressed, sent, overwritten in a mapping, or between binary bytes with no newline. No search can be whole, since a report can be encrypted. Text that is sent is often somebody else's, as in an error page.

**Test.** `readings::a_report_is_heard_in_a_binary_file_and_in_a_mapping` and `to_write_a_program_or_an_archive_is_no_report`. Cases of `ends_channels` that expected only the exit now expect the report.

**Cost.** All that a database writes is sieved. On a busy machine, `initdb` took 1.2 s of CPU for 0.9 s, and writing 200 MB of random bytes 0.45 s for 0.26 s. One that stores a client's traceback needs an entry of `allow`.

**Found by:** an independent review of the known limits.
