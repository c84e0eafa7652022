# After an upgrade, the SDK's assertions went unheard

**How it showed.** A false assertion of the new version passed.

**Cause.** The SDK's variables were added to the finished plan's processes, and not to its versions.

**Fix.** The one function that builds a command adds them.

**Test.** `every_version_can_report_through_the_sdks_file` in `tests/tests/unheard.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
