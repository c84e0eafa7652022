# A line that overwrote a spliced page made a hung server pass

**How it showed.** A first start spliced its log into a pipe, and then wrote its line of readiness over those bytes. The pipe's reader packed the line away, the second start unpacked it and hung, and the run passed.

**Cause.** The pipe has the file's own page. No call read the line from the log, so it had no keeper.

**Fix.** Once a lent page of a log is written, the log counts as mapped, and whoever reads a pipe may keep its line. So may a starting service that reads a socket.

**Test.** `logs::a_line_that_overwrites_a_spliced_page_does_not_make_a_hung_server_pass`.

**Cost.** Such a run needs a masked run, and is undecided if that takes another course.

**Found by:** not recorded.
