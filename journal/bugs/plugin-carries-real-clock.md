# A test's parameter brought the real date into its simulation

**How it showed.** A parameter was `now()` less a day. A correct test of an expired token failed, and a wrong test of a lease passed.

**Cause.** [Each parameter that differed inside](plugin-parameter-differs-inside.md) was replaced with its value outside, whatever had made it differ.

**Fix.** A second digest leaves out what looks like a reading of that side's clock: a date or a time since 1970 within 400 days, or a text that begins with such a year.
If those agree, the test keeps its own value. If both sides have such a reading and differ otherwise too, it fails by name.

**Test.** `test_plugin.py`: `test_no_parameter_brings_the_real_date_in`.

**Cost.** This goes by looks, so a time that is further off, monotonic or in another form, was still carried in. [Controls](plugin-carries-distant-dates.md) have since replaced it.

**Found by** an independent test of import and the pytest plugin.
