# A written-out version lost its `args: []`

**How it showed.** The new program got the old arguments, so `trace scenario` gave a run that passed.

**Cause.** Empty values were left out by the name of their key, wherever that was. An empty host called `logs` went too.

**Fix.** The key's place counts as well.

**Test.** `faithful_tools::a_written_out_version_keeps_its_empty_arguments`.

**Cost.** None.

**Found by:** an independent test of the tools.
