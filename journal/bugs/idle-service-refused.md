# A service with no replicas was refused

**How it showed.** A Compose file was refused for a base image's service with `scale: 0` and no command.

**Found by:** an independent test of the fixes of import.

**Cause.** Each service was translated, whether it would run or not.

**Fix.** One with no replicas that can't be translated is left out by name.

**Test.** `broken_imports.rs`: `no_broken_compose_file_passes`.

**Cost.** None.
