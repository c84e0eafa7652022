# A file that a traceback only named went into the bundle

**How it showed.** A guest printed `  File "/some/key", line 1`, and opened nothing. The file became an input of the run: its hash was in the manifest, so a bundle would hold it and a sweep upload it.

**Cause.** [The kernel read the source of every frame](finally-hides-lookup.md) as a guest would.

**Fix.** It follows only names that a guest has looked up, and reads only a file that one has opened. Python opens a compiled module's source after it has printed the frame, so the frame waits for that.

**Test.** `endings::a_file_that_is_only_named_in_a_traceback_is_no_input`. `a_link_of_a_chain_may_be_in_a_compiled_module` guards the waiting.

**Cost.** A correct chain is undecided if it is printed without its source lines, and nothing else opens the source.

**Found by:** not recorded.
