# After an upgrade, `setup_complete` could not come

**How it showed.** A correct server was `never ready again`.

**Cause.** That of [upgrade-deafens-assertions](upgrade-deafens-assertions.md).

**Fix.** The one function that builds a command adds the SDK's variables.

**Test.** `every_version_can_report_through_the_sdks_file` in `tests/tests/unheard.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
