# The known issues list nothing

**How it shows.** The README said that one harmless bug was open, and linked to a page that listed none. Over two hundred reproduced.

**Cause.** The count and the page were written by hand, and bugs that were filed as limits were on neither.

**Fix.** Each open bug, and each limit that breaks a promise, has an `issue.yaml` beside its script. `cargo xtask docs` writes the README's count and its list from those.

**Test.** `the_written_pages_are_current` in `xtask`, and `known_bugs.rs`, which expects each script to fail.

**Cost.** The scripts take one of CI's lanes for some minutes.

**Found by:** an independent check of the known issues.
