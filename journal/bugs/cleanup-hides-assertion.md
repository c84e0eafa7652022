# Open: a failed cleanup hides a server's assertion

**How it shows.** Under a `restart` policy, `server 2> log; status=$?; rm pid 2> /dev/null; exit $status` passes, though the server has failed an assertion. With `rm -f` the run fails, as it should.

**Cause.** [A wrapper that passes on the status of a younger child](probe-blames-server.md) doesn't get the older one's reason. Both exit with 1, so nothing says whose status it is. The redirected complaint of `rm` counts as an error of its own.

**Tried.** The rule before that one blamed a correct server for an earlier command. Nothing else has been tried.

**Script.** `tests/known_bugs/verdicts/cleanup-hides-assertion`.
