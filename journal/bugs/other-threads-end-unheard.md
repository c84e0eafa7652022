# A limit: the end of a Ruby or Perl thread is no report

**Found by:** an independent test of verdicts.

**How it shows.** A Ruby or Perl thread dies of a division by zero, its runtime says so on stderr, and the process goes on. The run passes. The same in Python or Java fails it.

**Cause.** The [table of reports](../../docs/reports.md#the-table) has no row for either language.

**What was tried.** Nothing. The headings are easy to match, but each language also needs its errors of the system, or a thread that loses its peer would fail a correct program. Ruby also prints its heading for an exception that `join` goes on to handle.
`must_not_print: "terminated (abnormally|with exception)"` matches both headings.

**Script.** `tests/limits/other-threads-end-unheard`.
