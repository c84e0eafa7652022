# News of a shared volume hid a missing sync

**How it showed.** A service made a folder in a volume of its own and didn't sync it. Alone, it lost that in a power cut. Beside a service that changed a shared volume, it passed 48 of 48 seeds.

**Found by:** a reading of [the fix that repeats such changes](shared-mkdir-stops-run.md), and an independent test of import.

**Cause.** A host made a repeated change durable by an `fsync`, which commits the whole journal. For a new owner or mode it also wrote back the file's data.

**Fix.** The change has a transaction of its own. Of the running one, only what would undo it becomes durable: the names on its path, the file's mode and owner, and for an append that file's blocks.
If the host has itself just moved, linked or removed one of those, a part could leave a tree that is none, so all commits. The other host has then missed that change, or nearly so.
To leave the repeated change unsynced would let one host's power cut undo, in its copy alone, what the others still see.

**Test.** `containers.rs`: `news_of_a_shared_volume_syncs_nothing_else`, with `no_power_cut_undoes_what_another_service_has_done` for the other side.

**Cost.** A walk of the running transaction for each notice.
