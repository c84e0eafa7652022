# A report passed in a binary file or a mapped log

**How it showed.** A server logged a failed assertion through a mapping, or to a file with a binary header, and went on.

**Cause.** Only calls were heard, and only until a file looked binary.

**Fix, in part.** A file that is plain text but for a header of up to 256 bytes, which is written apart, counts as a text file.

**Tried, and undone.** All binary files were searched for text that touches a newline, and the pages that a process had stored into were read at its end. Programs and archives were exempted by their marks.
Four real servers kept their verdicts, but an independent test found worse bugs than this one:

- SQLite failed the run for the row `Do not panic: a guide`, and for an untouched row in a page that it rewrote. So did a process that appended to a mapped log, for a line from before the run. Stored bytes don't say whose words they are.
- An import failed it for a docstring in a `.pyc` file, whose mark varies. A list of marks has no end.
- Writing 200 MB of random bytes took 12 s of CPU for 0.26 s, and still 0.45 s once that was mended. `initdb` took 1.2 s for 0.9 s.
- Each `munmap` visited every file that had been stored into.

**What is left.** A report that is mapped, compressed, sent, or amid binary data. No search can be whole, since a report can be encrypted.

**Test.** `readings::a_report_is_heard_behind_a_binary_header_but_not_amid_binary_data` and `to_store_a_row_a_program_or_an_archive_is_no_report`.

**Cost.** Not measured.

**Found by:** an independent review of the known limits.
