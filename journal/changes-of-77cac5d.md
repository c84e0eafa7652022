# What changed between `b49ecbf` and `77cac5d`

This is the changelog as it stood then, with what each fix cost. Much of it is about a store and a verdict that have since been replaced.

Only fixes. [The journal](bugs/README.md) has an entry for each bug, with what its fix cost, and the README lists [those that are still open](../docs/known-issues.md).
"Before" means that commit.

**What owners must do**

- **Results of earlier sweeps and hunts may be wrong,** in both directions. Sweep again what you rely on. Above all, a hunt could drop the scenario's own faults,
  `restart` could hide an assertion, and a worker could run an old file in a store that had been emptied.
- **Upgrade all nodes of a `tidelock store` together,** and whoever runs `store status`: they speak a new protocol. The first start sets the store up again, so that
  its read-only key can only get and list. What that key has written before is not undone. A node's folder must belong to the user who runs it.
- **If other people could log in to a store's node, make a new plan, and so a new store.** The node's folder had mode 755, and holds Ceph's keys.
- **If you ran a stranger's image,** it could read your home through a bind of `~/x` or `../x`, and your `.env`. Its runs, bundles and stores may hold those files, so change those secrets.
  Older traces also spell out any key that a guest read a few bytes at a time.
- **If strangers could write to a store of yours,** see whether its `contents/` has a file of yours that only rare seeds read. `sweep` and `hunt` now show your files only to the runs
  that you ask for. On a new machine a repair, a hunt or `--detach` needs `--allow-files` if it rests on a file that only other people's seeds have read.
- **Stop a store's node before you restore its folder.** A node goes back to the gate when anybody else opens its `osd/block` for writing, or its device goes back. Never restore a node's memory.
  With `AmbientCapabilities=CAP_SYSLOG` in its unit, a node at least goes to the gate once a hypervisor has told it of that.
- **A store whose file systems were ever full, or that had a node cut off for long,** may have confirmed writes that it lacks. Run `verify` and `results` on its sweeps.
- A store's node that was paused or cut off for over two minutes could confirm writes that no listing had. Upgraded nodes prevent that by themselves, but such an object stays unlisted until it is written again.
- Stores keep the files that guests only wrote to or moved, which earlier sweeps uploaded whole. A swept run's `hosts/` now has zeros for such old bytes, and says so; `tidelock run` gives whole files.
- A store whose nodes have very different sizes may keep only two copies of some objects, and `store status` then never says that all are there. Make a new one. In that, each node takes the same share.
- **Import Compose files again.** Volumes are now `type: volume`, and belong to root as in Docker. An image sees only what is bound to it, and its `/run` is on the disk.
  An earlier import may have taken an image with another tag, or missed a variable that one `env_file` takes from another.
- **Copy docs/ci.md's recipe or `hunt.sh` again,** if your `--seed` can exceed 9 billion. An S3 server must name `NoSuchKey` in the body of its 404, as all that we know do.
- `~/.cache/tidelock` must be your own, and gets mode 700. Delete any `./tidelock` that an empty `XDG_CACHE_HOME` has left.
- `bundle` and `shrink` take your files for a run that wasn't made with this cache only with `--allow-files`, and that includes your older runs. Fetch a run again if
  its inputs have changed since it was fetched. A sweep of over a million seeds resumes only with `--seeds`.

**Formats and protocols**

- Traces have new records, so **every digest has changed,** and older runs need their own build. Chaos draws other faults for the same seed.
- Runs have format 4, whose checksums count zeros and don't hash them. Older builds refuse it. A manifest names the `protocol` of its records.
  A run with another, or with none, can be replayed and bundled, and `verify` checks its files. What would read its trace exits with 2, and names the build.
- Stores have new kinds of record and new folders. A record names the files that it was made with and what its guests saw, and archives leave out holes. Older stores can still be read, unless an archive
  is nearly all padding or repeats, or has over 8 GiB of holes. Those need the build that made them.
- An input that packs to over 32 MiB, and a layer, definition or record of that size, is stored in `pieces/`, so that a store's node that was cut off can't destroy it. Older builds take it for damaged. Those that they stored whole can still be read.
- Written-out chaos has `startup_time` in place of `faults_after`, and states the run's `general.jobs`. If its run had controls, it also has `written_from`, which older builds refuse. A run's `cpu_s` counts its controls, checkers and abandoned attempts too, and so does `--core-time`.
  Manifests gain `has_controls` and `whole_files`. A store's node has a new folder, `osd.open`, two new files, `osd.seal` and `disk-probe`, a stamp at the end of `osd/block`, and one more process. `explain --json` gains `conclusion`, `may_lack_fault` and `odds_until_ns`. In `trace packets --json`, a packet
  that never crossed the downlink has null times there. Some failures have other signatures.

**What no longer passes**

- A check whose input was missing, skipped or unreadable is *undecided*, in `sweep` and `hunt` as in `run`. So is a history that doesn't end with a read, or
  whose search runs out of its budget. `results --json` gives such a run as `failed`, with `"undecided": true`.
- An assertion or a sanitizer's report fails the run, whatever `restart` says and whatever fault came before. So does a recovery that outlasts `recovery_time`.
- Where a run can't show whose fault a failure was, the seed is run again with one thing changed. That decides why a wrapper failed, whether a disk error caused an assertion, how many daemons a process
  launches, whether a poller is working, and whether a line of readiness was only an old one. What it leaves open fails with a signature that ends in "could not be decided".
- **A defect that any process reports no longer passes,** whatever its wrapper does, and though it ended only a thread or a task. Nor does one that a program has caught and printed, if that program then fails or is restarted.
  Such a run is undecided, unless `may_crash` names the program that reports it, or the new `harmless_reports` has a part of the report. That goes for a report in a file of the program's own too, for one that it sends just before it fails, and for one that a Python library has caught for it. `may_crash` with a shell's name no longer covers its children.
- Such a report counts though it is sent compressed or to Sentry, is in a mapped file that is renamed, binary or large, or names a subclass of `AssertionError` that has no source.
- So does one from a zipapp, from a module of only bytecode, or beside a quote of a peer's traceback. That quote itself is no longer blamed.
- A history that goes through `tee`, `cat` or `dd` has its clients' times, and not the relay's. Those could hide a stale read, or blame a correct store.
- `sweep SCENARIO --detach` is refused if it can't yet tell that the store has your files.
- After all nodes of a store were restored, a node with a later backup stays out, where it could wreck the others.
- `store status` exits with 1 if some data is on no node's disk, as after three of five disks were lost. Give back all their old disks at once, never one first.
- A setting that can have no effect is refused, and a listed fault that can't strike fails the run.
- A check's or a probe's `run` with an unquoted `&&`, pipe, `;`, redirection or second line is refused, since no shell runs it. So is a bind that would hide the working directory.
- A hunt that finds nothing fails if no run has met a `sometimes`, as a sweep does. A 32-bit program that the scenario itself starts stops the run by name.
- A `sometimes` assertion that no run has met is undecided while any run is left out or has no result.
- A sweep whose seeds that didn't pass were all stopped by a named error exits with 3, as a hunt does.
- A hunt exits with 1 whenever a run has failed, also with `--until`. `hunt --like` and `explain` say more often that they can't tell.
- Instructions that would show the machine are emulated, or stop the run by name, as a load of a segment register does. Flags and settings that were silently ignored are obeyed, or stop it too.
  So do generated code of 32 bits, a trap flag that is set at a call, a long invalid instruction on which vendors disagree, generated bytes that may be one of our patches, and a change to a page that is lent to a pipe where Linux's answer can't be told.
- A machine whose Linux lets two calls past seccomp, as it does from 6.11 on, can't be used if it refuses syscall user dispatch. `doctor` says so.
- A native host that computes for ten minutes with next to no virtual time, or for two with no new data, ends with exit 4 unless `cpu_budget` is raised.

**What the fixes cost**

- *Availability.* A store node that restarts at once waits until the others have held an election: on a busy machine it served after 13 s in place of 9.
  `store status` takes up to 11 s while a daemon stalls. A node holds 90% of its size, and not 95%. When one link between nodes is cut, writes stall for some 15 s,
  and then have two copies until it is mended. A daemon whose monitor falls silent in their handshake is started again, which stalls writes for some 30 s. A seed that kills workers is set aside after five of them, and not four.
  A node whose disk takes over 10 s for a write pauses its monitor and its OSD until that returns, so that the others go on without it.
  After a restore, a reboot or a new mount, `store status` waits until all of the node's data has been read and mended, and for 15 s at least.
- *Room in a store.* Deleting an object from a `tidelock store` frees no more than 64 MiB by itself. Only other clients' objects have more, and the large inputs of earlier builds.
- *Writes to a store.* Each waits for a stamp on the disk. On a busy machine a write of 20 KB took 84 to 91 ms in place of 49 to 78, and large ones no longer.
- *Speed.* The full Driftnet sends 10% more packets, and takes [1.2 times the CPU](cost-of-fixes.md). With `--pack` it takes 2.2 times.
  A sweep of tiny seeds takes 1.1 to 1.5 times the CPU. An instruction whose result differs between vendors, such as `rcpps`, `fsin` or the `fnstenv` in `swapcontext`, takes a signal of some 3 µs, so a loop of little else is a thousand times slower.
  TCP sends as many acknowledgments as Linux, which is more than before. A pack holds 1,024 processes, and not 1,310.
  `results`, `report` and a resumed sweep or hunt now read every trace, which can take hours on a huge store; `results --quick` doesn't. A worker fetches a sweep's
  inputs each time that it joins.
- *Runs that are made again.* Each host of a packed run is run again unpacked before the run counts, so **`--pack` now saves process ids and memory, but seldom CPU.** A seed with a doubt
  about its verdict takes a few more runs, usually two or three. So does a seed in which a daemon polls and naps: a simulated minute of such a Python program takes 8 s in place of 0.2. A host whose processes give up on an error of the disk can take a few more, and an undecided seed one. A branch of a hunt takes 1.5 to 1.9 times the CPU. A sweep that is resumed on another machine, or without its cache, first runs a finished seed or a few again.
- *Generated code.* It now runs through the translator. Against the build before that, which stepped doubtful pages and took up to four times the CPU of `b49ecbf`, the Java and Node.js examples take
  less, Erlang and LuaJIT twice as much, and a JVM that only reads the clock 3.6 times. `sendfile` over loopback takes 2.4 times as long, since it lends its pages as Linux does.
- *Pages in doubt.* So does a page of a file in which an instruction such as `rdrand` may hide. Against the build before that, the examples of etcd and PostgreSQL take about twice the CPU, nginx 1.7 times, and Java and Node.js 1.3.
- *Mapped files.* The first store into a clean page of a shared mapping takes 5 to 20 µs. Steady stores that are scattered over more than 128 MiB take 15 to 30 times the CPU, and LMDB takes about what it did.
  Scattered first touches on tmpfs take 5 to 8 times as long again. A stack can now grow to its limit, up to 16 GiB of real memory.
- *Reports.* Text that guests write is searched for them: 500 MB through a pipe take 2.1 s of CPU in place of 0.6. So is all the data of a file that is mostly mapped, shared and writable, then and at the exit, in 1.2 s a GB.
- *Debugging.* gdb starts about a second later, since each file that it opens is checked. It keeps only legible colours, shows a newline in a name as `?`, and needs `infocmp` and `tic` for line editing.
