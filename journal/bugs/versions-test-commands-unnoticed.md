# Test commands in a version's image went unnoticed

**How it showed.** A run passed though the image of one of a host's versions had Antithesis's test commands, which nothing ran.

**Cause.** Only the first image was looked at.

**Fix.** Each image of the host is.

**Test.** `antithesis::test_commands_are_noticed_in_a_versions_image`.

**Cost.** One more look for each such image.

**Found by:** an independent reading of the code.
