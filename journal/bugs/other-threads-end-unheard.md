# The end of a Ruby or Perl thread was no report

**How it showed.** A Ruby or Perl thread died of a division by zero, its runtime said so on stderr, and the run passed.

**Cause.** The table of reports had no row for either language.

**Fix.** Each has a row that always gives undecided. So neither needs a list of its errors of the system, and an exception that `join` goes on to handle is not blamed for sure.

**Test.** `doubtful_threads::the_end_of_a_thread_of_perl_or_ruby_is_undecided`.

**Cost.** Two more cues. A thread that ends of a refused connection needs an entry of `allow`.

**Found by** an independent test of verdicts.
