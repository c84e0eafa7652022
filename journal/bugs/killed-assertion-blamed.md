# A true assertion that a kill cut in two failed the run

**How it showed.** Chaos killed a server between the two writes of a long line of the SDK, and the run failed as "an assertion can't be read".

**Cause.** Half a line was judged like a whole one.

**Fix.** It is passed over if a fault or a power cut ended its writer, it is the start of valid JSON, and it shows no false condition. Any other half
line still fails.

**Test.** `half_an_assertion_is_forgiven_only_if_a_fault_cut_it_and_it_shows_nothing_false`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
