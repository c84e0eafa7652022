# One unreadable folder stopped a whole store

**How it showed.** A bad sector in a folder of `blobs/`, or a disk's `lost+found` there, made every command exit with 4.

**Cause.** Each command lists the shelf, and any error ended the listing.

**Fix.** Only folders that can hold copies are listed, and one with a repeated error of the medium is left out. Its copies are then asked for by name, like any that a listing lacks. A folder of copies that this user may not enter still gives 4, since nothing is known of them.

**Test.** `a_folder_among_the_blobs_that_can_not_be_listed_stops_nothing` in `tests/tests/odd_stores.rs`.

**Cost.** None.

**Found by:** the author of the earlier fix.
