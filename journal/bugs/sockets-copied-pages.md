# Sockets got copies of the pages that `sendfile` and `splice` lend

**How it showed.** A program overwrote or truncated a file that it had sent, while the bytes still waited in a socket. On Linux the reader gets the new bytes, or zeros. Here it got the old ones, so
a program with that bug passed. A pipe also missed stores through a mapping of a spliced file, and a file that was spliced over itself was read whole before it was written.
The documents called these legal, since sendfile(2) tells callers not to do it. But no Linux gives those answers, and a broken rule is what a test should find.

**Cause.** Only pipes knew of lent pages, and only calls kept those up to date.

**Fix.** Every queue has a list of its lent parts (`net/src/collections/lent.rs`), and reads them anew when it uses them: TCP when it makes a segment, and a reader on the same host when it takes them.
`splice` passes the list on. A file's lent page is read from the file's own memory, so no write needs to look for it. Bytes that a file has lent to itself are copied from the first on, as `rep movsb` does.
`F_SEAL_WRITE` waits 150 ms for lent pages, as Linux does. Unix datagrams are copies there too.

**Test.** `tests/guests/file_lending.c`, and for two hosts and UDP `a_file_that_is_sent_is_read_only_when_its_bytes_leave_the_host_or_reach_their_reader`, which is not compared with Linux.
8,000 random series of 50 writes, stores and splices among a file, memory, pipes, a Unix stream and TCP agree with Linux 7.3. Those on ext4 have no truncation: what that does to a lent page depends on the size of Linux's folios.

**Cost.** Sent pages are read again at each use, and have a second copy while they wait: 1,000 MiB by `sendfile` over `lo` take 2.3 s, and took 0.95 s. Private pages that `vmsplice` has lent are copied at each call for as long as a socket holds them.

**Found by:** not recorded.
