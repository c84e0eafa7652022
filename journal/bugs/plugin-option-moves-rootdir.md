# The binary's folder became pytest's rootdir

**How it showed.** `pytest --tidelock PATH`, with a space and no test's path, ignored `pytest.ini` and wrote its runs beside the binary.

**Found by** an independent test of import and the pytest plugin.

**Cause.** Pytest chooses its rootdir before it knows any plugin's options, and takes PATH for a test's.

**Fix.** If the rootdir holds that path and isn't the project's, the plugin refuses, and asks for `--tidelock=PATH`. Other uses of the spaced form still work.

**Test.** `test_plugin.py`: `test_the_binarys_folder_never_becomes_the_rootdir`.

**Cost.** None.
