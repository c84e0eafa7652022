# The composer

**The problem.** Seven of twelve public packages for Antithesis keep their workload as test commands. Nothing ran those, so every run of such a package failed.

## Where it runs

| option | why not, or why |
|---|---|
| in the supervisor | a few hundred more lines in every host, for a policy that needs no privilege |
| a script, or Python | needs an interpreter on some host, and a run's inputs would depend on this machine's |
| machine code by hand, as `order` is | 130 bytes are readable that way, and a scheduler is not |
| **a freestanding Rust program** | 59 KB. `build.rs` calls the compiler with fixed flags, so the quick build and the release have the same bytes. It relocates itself, so it can be packed |

The same program lists the templates inside each container. Reading images before the run was the first plan, and would have missed commands that an entrypoint
makes, and would have judged links and modes as someone other than the container's user.

`order run` could not start the commands. Its command outlives a kill of its container, and would then be blamed for the dead server beside it. It also may write only 8 MiB,
and nobody judges its end. So there are two more orders, `exec` and `interrupt`. The verdict treats each such command as a service of its own, which keeps
the lines of parallel commands out of each other's signatures.

## Chaos and `first_`

Chaos must wait for `first_`, and `--fork-at ready` must come before the template is chosen. One readiness signal can't do both. The composer is ready
before it draws, and renews a quiet period of a second while `first_` runs. An order that ends a quiet period would have been one more kind of fault.

## What is claimed of a sweep

The first idea was that each command must have run in some seed. A correct package with two templates then fails a sweep of three seeds by bad luck.
So a run claims only what it has waited for: a driver that was still running at the stop time, or a `finally_` that it chose. That let [commands that hang](bugs/hung-command-passes.md) pass, and they are now asked about.

## Shrinking

Numbering the draws, and skipping some, would tie a shrunk scenario to one seed and one list of commands. The composer prints each start with its time, and `shrink` makes a
`sequence` of that. A start makes the same calls whether it was drawn or written, so the written run fails alike. The composer doesn't know the stop time, since
`shrink` cuts that.

## Wrong guesses

- A command that waited for its container started in the same instant as the restarted server, and found its port closed. It now waits for the container's health check too, but not for the first one, which may need `first_`.
- An SDK that wrote nothing left a run undecided, though statuses are all that some commands have.

## What real packages showed

Three public packages were built from their sources, on Debian's PostgreSQL 15 and etcd 3.4, and imported with no edit.

| package | what happened |
|---|---|
| `antithesishq/postgres-workload` | a hunt of 15 runs reached all 40 assertions, and found no failure |
| `antithesishq/examples`, `etcd-docker` | a hunt of 30 runs reached all 6, and found no failure |
| `antithesishq/aardvark-arena` | a hunt of 6 runs reached 31 of 32. In the first seed `eventually_queue_empty` never ended. A killed driver had left a player in the queue, that was paired with one of the check's two, and the other waited for ever |

With the SDKs for Go, Rust, C++, Python, JavaScript and Java, a right program passed and a broken one failed by its assertion.
