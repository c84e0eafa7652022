# Plugin parameter differs inside

**How it showed.** A pytest test whose parameter comes from an environment variable, and has a positional id, runs with another value inside the simulation, and can pass.

**Fix.** None has been tried yet, so it is open.

**Test.** None yet. It was shown twice by hand.

**Found by** an independent test of import and the pytest plugin.
