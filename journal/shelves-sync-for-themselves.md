# Shelves sync for themselves

**The problem.** A shelf was nginx, which never syncs, on folders with `chattr +S +D`. That had been tried only on ext4 with a journal. On Btrfs a power cut lost 20 of 20 finished seeds, and on ext4 with no journal some.

| option | verdict |
|---|---|
| accept only ext4 with a journal | It refuses ordinary disks, and still rests on attributes |
| a second request, by which the writer has its copy synced | Earlier workers wouldn't make it, and nginx would have to pass it on |
| nginx passes each PUT on to the shelf's process | The write is then ours anyway. nginx would be left with TLS and reads, for which the keepers already have code, and roles would be checked in two languages |
| **the shelf serves its own three requests** | Chosen. It uses the keepers' listener, on hyper, axum and rustls |

A write goes to `uploads/`, is synced, and gets its name by a rename that replaces nothing. Its folder and `blobs/` are then synced, and only then is it confirmed. `blobs/` is synced each time,
since another write may have made the subfolder and not have synced it yet. The requests and the folder are as they were, so either version's clients can use either's shelves.

This removed nginx's settings, its files in memory, the adoption of its orphans, and a package to install. Only tmpfs and ramfs are still refused, where a sync succeeds and means nothing.

**Bad sectors.** A response that breaks off looks like a fault of the network. So a shelf remembers the piece at which a read failed, and tries that first the next time, while it can still answer with a status.

**Speed** was not measured. The figures in [the earlier entry](shelves.md) are nginx's, which had eight processes for TLS where a shelf now has two threads.
