# A late seed could read a file of a newer build

**How it showed.** A plug-in that no seed had read yet was rebuilt during a sweep, which then passed with it beside the old programs.

**Cause.** A new file was refused only if one that had been read had changed.

**Fix.** After its first layer, a sweep also stops with 2 at a file whose time of change is later than the command's start. The same command then goes on, provided that all earlier files are still the same.

**Test.** `a_file_that_is_rebuilt_before_any_seed_has_read_it_stops_the_sweep` in `tests/tests/odd_stores.rs`.

**Cost.** A file that was only touched stops it too. A file server whose clock is wrong can hide a change.

**Found by:** the author of the earlier fix.
