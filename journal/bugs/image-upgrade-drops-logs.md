# A new image lost the old one's kept files

**How it showed.** A checker missed an error in them, and passed.

**Cause.** Only the last root was stored.

**Fix.** An old root's logs and kept files are stored in `rootfs/replaced-at-TIME/`.

**Test.** `the_kept_files_of_an_old_image_are_stored` in `tests/tests/evidence.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
