# A run must not depend on libraries that it doesn't use

**Problem.** Every dynamic program reads `/etc/ld.so.cache`, which names every installed library. Its size reaches the trace through
`fstat` and `mmap`, and its hash is an input. So no two machines agreed without a bundle, and `apt install` of anything spoiled every
stored run. Six pairs of the first soak differed for that reason.

These options were weighed on paper; only the last was built.

| option | why not |
|---|---|
| no cache | `/usr/local/lib` is not a default directory, and Python's `find_library` runs `ldconfig -p` |
| `LD_LIBRARY_PATH` | guests see it, `env -i` drops it, and it outranks `RUNPATH` |
| the real cache, padded to one size and left out of the inputs | a guest can still read it, so a host is no longer a function of what is recorded |
| a cache of everything outside the default directories | an unrelated library in `/usr/local/lib` still changes it, and so does Debian's `fakeroot` |
| no cache, and misses in a default directory redirected | `$ORIGIN` and `dladdr` then name the wrong directory for every such library |
| **a cache of what the host's programs need, and redirection for the rest** | chosen |

The linker maps the cache before it says which name it wants, so the kernel reads `DT_NEEDED` itself. Only `dlopen` of a bare name is
left to redirection. To tell that from `dlopen` of a whole path, we use the fact that glibc keeps the cache mapped exactly while it
searches. That is also why an empty cache is a file and not `ENOENT`: after one failure glibc never opens it again.

Redirection later proved to [load the wrong library](bugs/wrong-library-loaded.md), and is now left only for a search within a search.

Libraries in the default directories are left out of the cache on purpose. With them, installing `libz` would change a program that
brings its own through `RPATH`. The price is that the linker probes its hardware subdirectories once in each process.

**Our own files** had the same effect: Python lists its script's directory, so `tidelock report --out r.html` changed the next run of
the same seed. They are hidden by their first bytes, as bundles were. Hiding them from listings alone would have been kinder, but a
sweep's workers infer that a name is missing from a recorded listing, and would then disagree with the submitter.
