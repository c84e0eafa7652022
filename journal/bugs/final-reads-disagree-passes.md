# Of two final reads at once, only one was judged

**How it showed.** A replica that had lost an acknowledged add passed `no_lost_writes`, if the read of another replica began an instant later.

**Cause.** The last read was chosen by its beginning.

**Fix.** Every read that overlaps that one, and that follows the same writes, is judged too. A client's earlier last read is not, since a store may be only eventually consistent.

**Test.** `misspelt_checks::each_of_two_final_reads_at_once_is_judged`.

**Cost.** One pass over the writes for each such read.

**Found by:** an independent test of the clients.
