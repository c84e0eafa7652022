# Unmatched image ignored

**How it showed.** `--image app=new.tar` was ignored for `app:1`, and the old image was tested.

**Found by** an independent test of the clients and connectors.

**Cause.** Nothing checked that each NAME was used.

**Fix.** An `--image NAME` that nothing runs is refused.

**Test.** `broken_imports.rs`: `a_byte_order_mark_is_heeded_and_an_idle_option_is_refused`.

**Cost.** Not measured.
