# A graph switched a scenario to Shadow's defaults

**How it showed.** A user added a graph. `HOME` was gone, `{name}` reached a program as it was written, and nothing said why.

**Cause.** Any file with a graph and a node for each host was taken for one of Shadow's.

**Fix.** A file that lays out its hosts by `count`, `latency`, `bandwidth` or `nat` is not, unless it has one of Shadow's tuning options. If nothing shows whose file it is, a notice says which defaults it gets. See [the date and the defaults](../date-and-defaults.md).

**Test.** `a_graph_changes_no_default_in_silence` in `crates/scenario/tests/scenario/defaults.rs`.

**Cost.** None in a run.

**Found by:** a trial as a new user.
