"""Lists or runs cases of CPython's own test suite, with none of its optional resources.

    cpython.py list MODULE...    prints the id of each case
    cpython.py run ID...         prints "@ start ID", then "@ pass ID", "@ skip ID" or "@ fail ID"
"""

import importlib
import os
import sys
import unittest

from test import support

support.use_resources = []
support.verbose = 0


def flatten(suite):
    for item in suite:
        if isinstance(item, unittest.TestSuite):
            yield from flatten(item)
        else:
            yield item


def cases_of(module):
    return flatten(unittest.defaultTestLoader.loadTestsFromModule(importlib.import_module(module)))


class Report(unittest.TestResult):
    """Writes to a copy of the standard output, because some cases redirect the original."""

    output = os.dup(1)

    def say(self, word, case):
        os.write(self.output, f"\n@ {word} {case.id()}\n".encode())

    def startTest(self, case):
        self.errors, self.failures, self.skipped, self.unexpectedSuccesses = [], [], [], []
        self.say("start", case)

    def stopTest(self, case):
        for _, trace in self.errors + self.failures:
            print(trace, file=sys.stderr)
        for _, reason in self.skipped:
            print(f"{case.id()} is skipped: {reason}", file=sys.stderr)
        is_skipped = any(skipped is case for skipped, _ in self.skipped)
        self.say("skip" if is_skipped else "pass" if self.wasSuccessful() else "fail", case)


def main(command, *names):
    if command == "list":
        ids = (case.id() for module in names for case in cases_of(module))
        # The rest stand for whole modules that are meant for other systems.
        print("\n".join(name for name in ids if name.startswith("test.")))
    else:
        modules = dict.fromkeys(name.rsplit(".", 2)[0] for name in names)
        found = {case.id(): case for module in modules for case in cases_of(module)}
        unittest.TestSuite(found[name] for name in names).run(Report())


if __name__ == "__main__":
    main(*sys.argv[1:])
