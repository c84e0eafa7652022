# An archive given by `--image` was ignored

**How it showed.** A new build under another tag was passed over in silence, and an old archive passed.

**Found by:** an independent test of the clients and connectors.

**Cause.** Only options with a name were checked for use.

**Fix.** An unused archive is refused if an image of its name has come from elsewhere. Otherwise it is named.

**Test.** `broken_imports.rs`: `a_byte_order_mark_is_heeded_and_an_idle_option_is_refused`.

**Cost.** None.
