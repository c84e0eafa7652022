# A checker pinned a folder that it never used

**How it showed.** `$host/data`, in a script with awk's `$0`, put the project's `data` into each run.

**Cause.** Any variable was taken for the script's folder.

**Fix.** A variable that is set from something else joins nothing. A folder in a variable that is used only as in `$bin/tool` pins just those parts.

**Test.** `misspelt_checks::a_variable_pins_only_what_it_reaches_of_the_checkers_folder`.

**Cost.** None.

**Found by:** an independent test of earlier fixes.
