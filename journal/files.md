# A file system for each of 3,900 hosts

**Problem.** Every host needs all of the machine's files, writable, with none of the machine's metadata, and must pay
nothing for the files that it doesn't use.

**The tree fills itself.** A folder holds only the entries that were looked up or changed, and the lower path to ask for the
rest. That path stays with the folder, so renaming a lower folder copies nothing. Inode numbers of lower files are a hash of
the parent's number and the name, not a counter: a listing then needs no inode for each entry, and numbers don't depend on
the order of look-ups. They stay under 2^53 for JavaScript's sake.

**Who owns the lower layer.** Root as owner would stop an ordinary user from writing `/var/lib/x`; mode 777 would upset
daemons that check. So the host's user owns it. Only the executable bit is an input, and PostgreSQL and Tor want their data
private, so the template is 700 and 600 where nobody else could need it.

**`/tmp`.** Hiding it breaks programs that were built there. Letting look-ups through while listing nothing would let a real
`/tmp/.s.PGSQL.5432.lock` decide a run. So an entry shows only if the scenario names it.

**Crashes** have [an entry of their own](power-cuts.md).

**Testing against Linux.** Seven hand-written guests agreed with Linux on their first run, which proved less than it seemed.
A guest that makes random calls on four names then found two faults in `rename`: no check of write permission on the second
folder of an exchange, and errors in another order. After that, 720,000 random calls gave the same answers on both.

**What we had missed.** The quota counted bytes only. A loop that made empty files got to 12 million before the run ended,
all on the kernel's heap. Names now have a limit too.

**Cost.** A million times `open` and `close` of a path of four components took 5.0 s of CPU, against 2.2 s natively, on a
loaded machine. We suspected the path walk. In the profile the shim and kernel had 15%, or 0.8 µs a pair. Most of the rest was
switching between host and engine: the loop counts as a spin, so each call costs 50 µs of virtual time and a window holds few.
