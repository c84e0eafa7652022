# Open: `nocopy` doesn't keep an image out of a volume

**How it shows.** nginx mounts `static:/html:nocopy`, and doesn't depend on web. Its welcome page fills the volume, and web lacks its own files. web had them before [all copies started alike](shared-volume-seeded-apart.md).

**Found by:** an independent test of import.

**Cause.** The import leaves `nocopy` out, and a plan has no field for it.

**What was tried.** Two ways were weighed, and not built. Filling each copy of such a volume from its own image brings back that false pass. Starting the service after the others would hide races. The right fix is a field in the plan, which is a new format. `depends_on` is a way round.

**Script.** `tests/known_bugs/kernel/nocopy-volume-filled`.
