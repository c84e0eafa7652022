# Rotten pull never mended

**How it showed.** A pulled archive with a damaged layer fails every import, even with --pull always, until it is deleted.

**Fix.** None has been tried yet, so it is open.

**Test.** None yet. It was shown twice by hand.

**Found by** an independent test of import and the pytest plugin.
