# A checker lost its `!`

**How it showed.** `run: ! grep -q corrupt db/ledger` passed a corrupt ledger, and failed a sound one.

**Cause.** To YAML a leading `!` is a tag, and the parser passes over tags.

**Fix.** A tag is refused, unless it is one of YAML's own or names a final state. A stored scenario is not refused, so that old runs still open.

**Test.** `misspelt_checks::what_yaml_or_the_lack_of_a_shell_would_turn_into_a_pass_is_refused`.

**Cost.** A scenario file is scanned once more. Not measured.

**Found by:** an independent test of the clients.
