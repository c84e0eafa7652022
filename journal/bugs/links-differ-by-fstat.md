# Hard links that are compared only by `fstat` look like two files

This is still open.

**How it shows.** A script compares `stat -c %i - <one` with the same of `two`, finds them different, and empties both by `cat one >two`. On Linux it finds them equal.

**Found by:** a reading of the code.

**Cause.** [Installed links are joined at their first change](installed-hard-links-split.md), which stops the run if the guest may rely on two numbers. One that `fstat` has shown is forgotten when its file is closed.

| option | why not |
|---|---|
| never forget such a number | `cat` asks for it too, so `cat one two; echo new >one` would stop, as would any program that reads both names and then writes one. `hard_links.rs` demands that this works |
| forget it when the process that asked has ended | that passes `cat`, and this script as well |
| forget it once the file has been read | that stops this script, and misses its twin that also hashes the two files |
| join the names at the first `fstat` | a run that only reads would depend on links, which `git clone` and `cp -r` lose |

These were weighed by reading, and none was built. A reader and a comparer make the same calls, and whether a program uses `st_ino` shows in none of them.

**Script.** `tests/known_bugs/core/links-differ-by-fstat`.
