# Plugin option moves rootdir

**How it showed.** `pytest --tidelock PATH`, with a space and no test's path, ignores pytest.ini and writes its runs beside the binary.

**Fix.** None has been tried yet, so it is open.

**Test.** None yet. It was shown twice by hand.

**Found by** an independent test of import and the pytest plugin.
