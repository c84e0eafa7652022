# `shrink` kept a power cut, and dropped the sync before it

**How it showed.** The small scenario lost the server's configuration, and so still failed once the bug was fixed.

**Cause.** Only thinning knew that chaos syncs an installation.

**Fix.** A `sync` stays for as long as a later `crash`, `wipe` or failed sync of its host does, in every kind of variant.

**Test.** `faithful_tools::a_shrunk_power_cut_keeps_the_sync_before_it`.

**Cost.** A shrunk scenario may have one more fault for each such host.

**Found by:** an independent test of the tools.
