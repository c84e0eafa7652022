# A watch on a shared folder missed changes of its files

**How it showed.** A reloader watched a folder with `inotify`, and another container rewrote a file in it. No event came, and nothing stopped.

**Found by:** an independent test of import.

**Cause.** Such a watch looked only at the folder's list.

**Fix.** One that asks for changes of contents or attributes also looks at all the folder's files. [The folder's own time](shared-folder-time-stands.md) is still open.

**Test.** `containers.rs`: `a_watch_on_a_folder_looks_at_its_files`.

**Cost.** An unheard change from before the watch stops the run too, since only the first of equal changes is recorded.
