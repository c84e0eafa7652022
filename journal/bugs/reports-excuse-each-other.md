# What excused one report could hide another

**How it showed.** Under a `restart` policy, each of these passed:

- any defect, if `harmless_reports` had an empty text, as a template may leave it;
- `[TypeError('a'), OSError('Broken pipe')]`, or a defect with a harmless report later on its line;
- a defect's name in colour, as Python 3.13 and many loggers print it;
- `KeyError: 'connection refused'`.

A harmless text with a number had no effect, and nothing said why. A line of 1 MB with many mentions of `Assertion` took over a minute to judge.

**Cause.** A report ran to the end of its line, and was searched as it was. Two patterns looked to the end of the line anew for each match.

**Fix.** A report ends where the next defect's begins, or with its item of a list. Colours are taken out. A failed lookup passes on no error. A text with no letter or digit is refused, and a failure says how to write one that has missed by its numbers.

**Test.** `endings::a_harmless_report_that_fits_all_or_has_a_number_is_pointed_out`, and the tests on either side of it.

**Cost.** Signatures have no colours.

**Found by:** not recorded.
