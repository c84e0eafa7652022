# A gdb with no XML parser showed values from the file

**How it showed.** It rejected the registers as too long, and then printed variables' initial values.

**Cause.** Such a gdb never reads the processor's description, and its own has no AVX.

**Fix.** It gets the registers without AVX's.

**Test.** `debug_files::a_gdb_that_reads_no_xml_gets_the_registers`, which turns that request off in an ordinary gdb.

**Cost.** None.

**Found by:** an independent review of the code's assumptions.
