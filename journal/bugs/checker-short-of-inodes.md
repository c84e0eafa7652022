# Open: a checker's room is tried with one file

**How it shows.** The temporary folder has two free inodes. The trial of its room passes, a tool in the checker's pipeline can't write its files, and a checker that drops that tool's status passes.

**Found by:** an independent test of [the fix for a checker's room](checker-room-misjudged.md).

**Cause.** The trial writes one file, and nothing tells how many a checker needs.

**What was tried.** Nothing. A trial with more files would only move the bound. `set -o pipefail` in the checker avoids it.
