# A Python checker lost its modules

**How it showed.** With `import os, rules`, `from lib import limits` or `import lib`, a correct run failed.

**Cause.** Only the first word of an import was tried, and only as `WORD.py`.

**Fix.** Each name and each package above it is tried, as a module and as a package.

**Test.** `misspelt_checks::every_form_of_import_is_pinned`.

**Cost.** None.

**Found by:** an independent test of the clients.
