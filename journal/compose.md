# Starting from a Compose file, and scenarios with no wrapper scripts

**Problem.** Of twenty systems that were tried as a new user would, most needed a wrapper script: to work out peers' addresses, write a
configuration file, copy a log to where a check could see it, or make a data directory for an account. And what people already have for
such a system is a Compose file, not a scenario.

Unless a figure is given, the options below were weighed on paper.

## The importer writes an ordinary scenario

Running a Compose file directly would hide what was decided, and leave no place for faults. So `import` spells everything out: the
command, the environment and the user's numbers. Nothing but `import` reads an image's configuration, and every feature that it needs is one
that a hand-written scenario can use too.

The file is read into a plain tree, and not into typed structs. Each translator *removes* the keys that it handles, and what is left is
reported. With structs, a key that we had declared and then forgotten to use would have vanished in silence. Scalars keep their spelling,
because `mode: 0440` and `VERSION: 1.10` don't survive being numbers.

Compose doesn't say whether a service should end. Expecting `running` fails every client and every migration; expecting nothing lets a
server die unnoticed. So a service with a health check, ports or `restart: always` must run, one that is waited for must exit with 0, and the
rest get the new `may_exit`. `depends_on` with `service_started` needed `after: db:started`: waiting for readiness there would deadlock a
cluster whose health check needs a quorum.

## A root for each host

| option | why not |
|---|---|
| an `Inputs` for each host | the catalog, the listing, bundles and sweeps all assume one name space |
| owners in the answer to `Stat` | every run's manifest would grow, and depend on who checked the scenario out |
| **images below `/.tidelock-images`, and a fourth question, `Owner`** | chosen: all of those work unchanged, and only hosts with an image or accounts ask it |

The machine answers `Owner` by name, and only for system accounts, so that a digest doesn't depend on the order in which packages were
installed. `files` are laid out by the kernel and not mounted in the source, because a target such as `/var/run/secrets` leads through the
image's links, and the same bind may be at different places on different hosts.

Hosts still share no volumes. Sharing one in real time would break the rule that a host is a function of its packets. Putting such services on
one host with a root each would keep that rule, but a directory entry here has one parent. That is not built; the importer names it.

## Placeholders

An unknown placeholder must be an error, but arguments are full of other braces. Only a lower-case word in braces counts, and not after `$`
or `%`. That leaves JSON, `${x}`, `%{http_code}` and `{print $1}` alone. It does catch
`awk '{print}'` and Python's f-strings, as it did in our own driver of CPython's suite; guessing at those would bring the silent mistakes back, so the error shows how to double the braces.

`shrink` has to keep what a list meant: a peer that is removed must still be named. So once hosts are left out, such placeholders are written
as their values.

## Logs are output

Checks could have read log files at the end. But those have no virtual time, and rotation or a power cut removes the very line that
matters. Writes to a log go into the trace instead, so `by`, `ready` and `on_output` work on them for nothing.

## Output during a run

The first idea was to read it from the trace as it arrives. But records leave a host in whole chunks, and the digest shows where chunks
end, so a quiet host can't be asked to flush. Each host keeps its last 3 KiB of output in its mailbox instead. `--follow` makes that an exchange
with the worker at each write; otherwise it is only a copy, which is read if the attempt ends with no result.

## Addresses

Twelve hosts ran libtorrent 2.0's DHT for 200 s, each told of the first. These many then knew some node:

| addresses | libtorrent's defaults | its limits on subnets turned off |
|---|---|---|
| from 11.0.0.1, as in Shadow | 0 | 0 |
| from 12.0.0.1 | 0 | 9 |
| from 12.0.0.1, a /24 each | 9 | not tried |

So the guess that only the block was wrong was half right. Private addresses would suit Consul and the like, but not Tor or public DHTs, so the default stays
public, and `import` uses Docker's private ones. A subnet for each host isn't the default, because a subnet's broadcast would then reach nobody:
`subnet_per_host` asks for it. Three hosts know no node [on Linux too](bugs/dht-hosts-alone.md).

Changing the default nearly did harm that no test showed: the guests of two fuzzers had 11.0.0.1 compiled in, as a hexadecimal number, and
would have gone on sending to nobody. A search of the sources found them, and their scenarios now give `first_address`.

## What a real image found

The tests' small images passed at the first try. A whole Debian root from `mmdebstrap` (950 MB), with fifteen services written as people write
them, found two things that they didn't. HAProxy named Docker's resolver, 127.0.0.11, and so had no servers: hence `dns.resolver`. And cron
logged to `/proc/1/fd/1`, which didn't exist. The fuzzer of hostile input, given 1,200 more cases with the importer among its readers, failed once, and wrongly: its own
guest had followed a link to `/dev/zero` with `grep`. That guest now reads only regular files. Unpacking the Debian image took about 4 s at each start of a command, on a busy machine; nothing is cached yet.
