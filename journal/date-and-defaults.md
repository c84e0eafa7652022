# The date, and whose defaults a file gets

**The problem.** Every run began in 2000. Certificates were not yet valid, some servers refused the year, and four pages of the manual gave a `clock_jump` as the remedy,
which `faults_after` postponed. Separately, adding a graph switched a file to Shadow's defaults in silence. With the date among those defaults, that would have been worse.

**The date.**

| option | |
|---|---|
| today's, read at each run | A seed would give another run tomorrow. `date: today` is refused for that reason. |
| a fixed recent default, and a key | Chosen. `init` and `import` write today's into the file, so a new scenario doesn't age with the default. |
| keep 2000 in a file that has a `clock_jump` at 0 | It would spare those who followed the manual an upgrade step, but make the date depend on a fault for good. Not done. |

`import` rounds an image's time of creation up to the hour, since a certificate that was made with the image is valid only from then. `init` writes a day, so a certificate
made later that day is not yet valid. A failure that says so gets a hint that names the key.

**Stored runs** hold only their scenario's text. The manifest now records the date, and a manifest with none is read by an older `Edition`, which writes the old defaults
into the parsed document. So a shrunk file spells them out, and needs no edition of its own.

**Whose file is it?** Any guess has an edge, at which one more key moves all addresses and the date.

| rule | who falls off the edge |
|---|---|
| a graph, and a node for every host (before) | whoever adds a graph to a scenario of ours |
| that, and no key that Shadow lacks | whoever adds `checks` or `chaos` to a file from tornettools, whose keys are for 2000 |
| that, and either a tuning option of Shadow's or no `count`, `latency`, `bandwidth` or `nat` (chosen) | whoever has only single hosts and a graph, or adds `count` to a file with no tuning option |

Both of the last start or end with a file that nothing marks as Shadow's, and that file gets a notice which names `defaults`.
