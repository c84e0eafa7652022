# A parameter with `now()` and a fixed date failed its test

**How it showed.** The parameter `{"created": now(), "version": "2026-06-01"}` failed at setup with "has another value inside the simulation". So did a reading of the clock beside a random value.

**Cause.** The plugin knew a reading of the clock by its looks, and the fixed date looked like one on one side only.

**Fix.** [Two controls](plugin-carries-distant-dates.md) show which parts come from the clock. Those are made inside, and the rest is carried in around them.

**Test.** `test_plugin.py`: `test_a_reading_of_the_clock_is_known_by_no_looks`.

**Cost.** That of the controls.

**Found by** an independent test of [the fix for the real clock in parameters](plugin-carries-real-clock.md).
