"""Runs pytest inside a simulation. Its arguments are percent-encoded, so that a scenario finds no placeholder in them."""

import logging
import os
import pickle
import sys
import threading
from collections.abc import Callable, Generator
from typing import Any
from urllib.parse import unquote

import pytest


class BothHooks:
    """Has Python print an uncaught exception, for the verdict to hear, and gives it to pytest's hook too."""

    def __init__(self, pythons: Callable[[Any], object], current: Callable[[Any], object]) -> None:
        self.pythons = pythons
        self.pytests: Callable[[Any], object] = current.pytests if isinstance(current, BothHooks) else current

    def __call__(self, exception: object) -> None:
        self.pythons(exception)
        if self.pytests is not self.pythons:
            self.pytests(exception)


class Inside:
    """The plugin that tells ours to let marked tests run."""

    __name__ = "tidelock-inside"

    def __init__(self, pickled_options: bytes) -> None:
        self.pickled_options = pickled_options
        self.has_passed = False
        self.thread_hook = threading.excepthook
        # A fixture such as `capfd` redirects the first descriptor.
        self.stdout = os.dup(sys.stdout.fileno())

    @pytest.hookimpl(tryfirst=True)
    def pytest_configure(self, config: pytest.Config) -> None:
        """Gives the project's own options the values that they have outside."""
        vars(config.option).update(pickle.loads(self.pickled_options))

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_makereport(self) -> Generator[None, pytest.TestReport, pytest.TestReport]:
        """Fails a test that skips itself, since its seed would otherwise count as a pass."""
        report = yield
        if report.skipped:
            report.outcome = "failed"
            report.longrepr = f"a test can't be skipped inside a simulation; use `pytest.mark.skipif`: {report.longrepr}"
        return report

    def print_uncaught(self) -> None:
        """Is called in each phase of the test, since some versions of pytest set their hooks anew for each."""
        threading.excepthook = BothHooks(self.thread_hook, threading.excepthook)
        sys.unraisablehook = BothHooks(sys.__unraisablehook__, sys.unraisablehook)

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self) -> None:
        self.print_uncaught()

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_teardown(self) -> None:
        self.print_uncaught()

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_call(self) -> None:
        """Tells the outer pytest that a failure from here on may be the one that an `xfail` expects."""
        os.write(self.stdout, b"The test has begun.\n")
        self.print_uncaught()

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.has_passed |= report.when == "call" and report.passed

    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        """Drops `skipif`, which the outer pytest has judged already, and with the user's environment."""
        for node in (node for item in items for node in item.listchain()):
            node.own_markers = [marker for marker in node.own_markers if marker.name != "skipif"]


def main() -> int:
    inside = Inside(bytes.fromhex(sys.argv[1]))
    # pytest's own handlers would keep what is logged from the verdict.
    logging.root.addHandler(logging.lastResort or logging.StreamHandler())
    status = pytest.main([unquote(argument) for argument in sys.argv[2:]], plugins=[inside])
    if status == pytest.ExitCode.OK and inside.has_passed:
        # The scenario's check looks for this line. An exit with 0 is not enough: `pytest.exit` can give that.
        os.write(inside.stdout, b"\nThe test has passed.\n")
    return status


if __name__ == "__main__":
    sys.exit(main())
