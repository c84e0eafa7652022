# An image's own command showed it a file of the project

**How it showed.** An imported image with the command `/show /scenario/password` read that file, though the Compose file bound nothing.
So did one with a variable, a health check, a working directory or a home that led there. With `PATH=/scenario`, a sweep uploaded a script.

**Cause.** A host with an image is given the files that its processes name, and `import` copies the image's words into those.

**Fix.** `import` writes `bind_named: false` for each host, so no word counts, however it is spelt. To refuse such images would have
needed a second parser of paths. The words of a host with an image no longer mount the scenario's neighbours for others.

An archive could also claim another image's name, and so get that service's secrets. If two files claim a name, `import` now refuses.

**Test.** `confinement.rs`: `nothing_that_an_image_says_shows_it_a_file`, `an_image_can_not_take_the_place_of_another_by_claiming_its_name`,
and `an_imported_layout_reads_what_is_bound_and_nothing_behind_its_own_links`, whose control is a bound file.

**Cost.** A new key. A scenario that was imported earlier needs it added. In an imported host, a file in `/scenario` needs a `bind`, as in Docker.

**Found by:** not recorded.
