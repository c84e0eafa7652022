# A damaged pull was never mended

**How it showed.** A pulled archive with a damaged layer failed every import, even with `--pull always`, until it was deleted.

**Found by** an independent test of import and the pytest plugin.

**Cause.** Only its manifest was compared with the pin.

**Fix.** Its layers are hashed too, and a damaged archive is pulled again.

**Test.** `registry.rs`: `a_relative_folder_has_the_login_and_a_rotten_archive_is_pulled_again`.

**Cost.** Each import hashes the pulled archives once more.
