# A shell had the old version's variables

**How it showed.** After an upgrade that changed a variable, `shell` had the original value.

**Cause.** The environment was read from the table, before the run.

**Fix.** The host fills it in when the command starts.

**Test.** `faithful_tools::a_shell_has_the_variables_of_the_installed_version`.

**Cost.** None.

**Found by:** an independent test of the tools.
