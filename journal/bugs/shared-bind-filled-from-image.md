# A shared bind of a missing folder was filled from another's image

**How it showed.** Two services bound `./data`, which didn't exist yet. The database found the files of the other's image in it.

**Found by:** an independent test of import.

**Cause.** Such a bind is imported as a volume, and [all shared volumes start with one image's files](shared-volume-seeded-apart.md).

**Fix.** The shared name of a bind has a colon, which no volume's has. Such a copy takes nothing from another host's image.

**Test.** `containers.rs`: `the_owner_of_inherited_volumes_fills_them_and_nobody_fills_a_bind`.

**Cost.** None.
