# A parameter from the clock and a variable lost the variable

**How it showed.** `f"{MODE}-{date.today()}"` was made anew inside the simulation, where `MODE` is unset, and the test passed with the default.

**Cause.** [A part that comes from the clock](plugin-carries-distant-dates.md) was taken to come from nothing else.

**Fix.** The first control notes which variables the project's code looked for in vain. If a parameter has a part from the clock, two more controls get those that are set outside, and one of them hides them.
A part that differs between these has no right value, so the test fails with the parameter's name. All of the outer environment would have been simpler, but `LANG` or `TERM` changes pytest's own calls, and so each fine reading of the clock.
One more control, compared with the first, failed correct tests: its longer argument moved the clock.

**Test.** `test_plugin.py`: `test_one_part_from_the_clock_and_a_variable_never_passes_without_the_variable`.

**Cost.** A variable that changes the calls of an import also moves a later `time.time()`, and that test then fails too. Those controls' folders, which have the variables, are deleted at once.

**Found by** the author of the earlier fix.
