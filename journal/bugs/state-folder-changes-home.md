# The first sweep changed what guests saw of a home directory

**How it showed.** The scenario's folder was the home directory. The first sweep made `.local` there for its receipts, and a guest that listed the folder had another digest from then on. `.cache` did the same.

**Cause.** Only `.local/state/tidelock` was hidden. Its parents can't always be, since other programs will put files there.

**Fix.** Each parent that Tidelock has to make appears with the file `.tidelock-parent` in it. Such a folder is hidden while it holds only what is hidden, and so guests see what they would if Tidelock had never run.
A parent that an earlier release has made has no such file, and stays visible, as it was.

**Test.** `the_parents_of_the_cache_and_the_receipts_are_hidden_until_others_use_them` in `hidden_files.rs`.

**Cost.** One more `stat` for each folder that a run looks at. Not measured.

**Found by:** not recorded.
