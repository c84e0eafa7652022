# JSON, default outputs and retired keys

A review beside cargo, docker and kubectl found a flat list of 25 commands, one short option, no `--json` on the commands that scripts call most, and
options that were kept only for old habits. Nothing here was measured: these are choices of interface.

## One object for a command

`results --json` prints a line for each seed. A sweep could have done the same, but then a script has no place for the verdict on the whole, an unmet assertion or an error, and
a reader must tell kinds of line apart. So each command prints one object, and a sweep's holds those very lines, written one at a time. An error is an object too, even one of the
parser, so `--json` is looked for before the line is parsed.

## Defaults

| option | why not, or why |
|---|---|
| number a taken name: `db-2.store` | an interrupted sweep would begin anew, where its message says that the same command goes on |
| put a hash of the scenario in the name | an edit would get a new store by itself, but no script or page could name it, and a file that is found late still changes a sweep |
| treat a default as a name that was given | chosen: a file is refused if it exists, and a store already refuses another scenario, build or input |

A fleet's names are common to all users, so a default there begins with the user's.

Two outputs changed digests of guests that list their folder: the folder above `compare`'s stores, and an imported scenario. The first now has the marker of a parent, if it is a default, and
the second the line that hides Tidelock's files. `fetch` and `collect` handed what the user had typed to a store's older binary, which knows neither `-o` nor a default. They now spell their options out.

## `may_crash`

It was called a short form of `allow`, and was none: no list of entries means any report, an exit after one, and never a final state. An exact replacement needed the entry `crash: true`.

A stored text can't be edited, since a store compares it and a manifest has its hash. So the parser moves the old keys into `allow`, and only a file that the user has named is refused.
The first plan gave those entries their new names. But a verdict counts the uses of each entry by name, and a replay compares the counts, so an old run with the same digest would have been
called different. A migrated entry keeps the name that it was stored under.

An image that the build of format 7 had converted was [used unchecked when offline](bugs/released-pull-refused-offline.md). That is gone, and the refusal names the cure.
