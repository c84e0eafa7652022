# A pattern in double quotes never matched

**How it showed.** `must_not_print: "\bcorrupt\b"` passed a program that printed that word.

**Cause.** Between double quotes YAML makes a backspace of `\b`.

**Fix.** A pattern with a raw backspace is refused. A stored scenario is not refused, so that old runs still open.

**Test.** `misspelt_checks::what_yaml_or_the_lack_of_a_shell_would_turn_into_a_pass_is_refused`.

**Cost.** None.

**Found by:** an independent test of the clients.
