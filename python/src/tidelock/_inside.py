"""Runs pytest inside a simulation. Its arguments are percent-encoded, so that a scenario finds no placeholder in them."""

import json
import logging
import os
import pickle
import sys
import threading
import traceback
from collections.abc import Callable, Generator
from contextlib import redirect_stderr
from pathlib import Path
from typing import Any, cast
from urllib.parse import unquote

import pytest

#: What is written here reaches the verdict, and no fixture such as `capsys` or `capfd`.
STDERR = os.fdopen(os.dup(sys.stderr.fileno()), "w", buffering=1, encoding="utf-8", errors="backslashreplace")
#: Threads that redirect `sys.stderr` at once would not put it back.
PRINTING = threading.RLock()
#: In a control, the variables that the project's code has looked for in vain.
MISSED: set[str] = set()


def is_projects(source: Path, project: Path) -> bool:
    return "site-packages" not in source.parts and source.is_relative_to(project)


def watch_variables(project: Path, shows: int, given: dict[str, str]) -> None:
    """Notes each variable that is missed, and if it `shows` them supplies those that are `given`."""
    look_up = os._Environ.__getitem__

    def noting(environment: Any, name: Any) -> Any:
        try:
            return look_up(environment, name)
        except KeyError:
            sources = (frame.f_code.co_filename for frame, _line in traceback.walk_stack(sys._getframe(1)))
            if any(source != __file__ and is_projects(Path(source), project) for source in sources):
                MISSED.add(os.fsdecode(name))
            if shows and name in given:
                return given[name]
            raise

    cast(Any, os._Environ).__getitem__ = noting


class BothHooks:
    """Has Python print an uncaught exception, for the verdict to hear, and gives it to pytest's hook too."""

    def __init__(self, pythons: Callable[[Any], object], current: Callable[[Any], object]) -> None:
        self.pythons = pythons
        self.pytests: Callable[[Any], object] = current.pytests if isinstance(current, BothHooks) else current

    def __call__(self, exception: object) -> None:
        with PRINTING, redirect_stderr(STDERR):
            self.pythons(exception)
        if self.pytests is not self.pythons:
            self.pytests(exception)


class ForVerdict(logging.Formatter):
    """Prints a traceback, which may be a report, only with a library's error: that is how an exception that
    has escaped a task or a callback shows. What the project logs itself, or as a warning, it has dealt with."""

    def __init__(self, project: Path) -> None:
        super().__init__()
        self.project = project

    def format(self, record: logging.LogRecord) -> str:
        is_librarys = not is_projects(Path(record.pathname), self.project)
        if not record.exc_info or (is_librarys and record.levelno >= logging.ERROR):
            return super().format(record)
        error = record.exc_info[1]
        return f"{record.getMessage()}\ncaught {type(error).__name__}({error})"


class Inside:
    """The plugin that tells ours to let marked tests run."""

    __name__ = "tidelock-inside"

    def __init__(self, pickled_outside: bytes) -> None:
        self.pickled_outside = pickled_outside
        self.parameters: dict[str, Any] = {}
        self.has_passed = False
        self.thread_hook = threading.excepthook
        # A fixture such as `capfd` redirects the first descriptor.
        self.stdout = os.dup(sys.stdout.fileno())

    @pytest.hookimpl(tryfirst=True)
    def pytest_configure(self, config: pytest.Config) -> None:
        """Gives the project's own options the values that they have outside."""
        options, self.parameters = pickle.loads(self.pickled_outside)
        vars(config.option).update(options)

    @pytest.hookimpl(specname="pytest_configure", trylast=True)
    def pytest_configure_logging(self, config: pytest.Config) -> None:
        """Stands in for Python's handler of last resort, which pytest's own handlers put out of use."""
        if not logging.root.handlers:
            handler = logging.StreamHandler(STDERR)
            handler.setLevel(logging.WARNING)
            handler.setFormatter(ForVerdict(config.rootpath))
            logging.root.addHandler(handler)

    @pytest.hookimpl(tryfirst=True)
    def pytest_ignore_collect(self) -> bool:
        """Is asked only of what lies beside the way to the test. A look at that would make it an input of the run."""
        return True

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_makereport(self) -> Generator[None, pytest.TestReport, pytest.TestReport]:
        """Fails a test that skips itself, since its seed would otherwise count as a pass."""
        report = yield
        if report.skipped:
            report.outcome = "failed"
            report.longrepr = f"a test can't be skipped inside a simulation; use `pytest.mark.skipif`: {report.longrepr}"
        return report

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_report_teststatus(self) -> Generator[None, tuple[str, str, Any], tuple[str, str, Any]]:
        """Takes away the mark of progress, which would begin the next line that a fixture prints."""
        category, _letter, word = yield
        return category, "", word

    def print_uncaught(self) -> None:
        """Is called in each phase of the test, since some versions of pytest set their hooks anew for each."""
        threading.excepthook = BothHooks(self.thread_hook, threading.excepthook)
        sys.unraisablehook = BothHooks(sys.__unraisablehook__, sys.unraisablehook)

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self, item: pytest.Item) -> None:
        # Pytest warns if the package of a plugin was imported before it started.
        from tidelock._parameters import adopt

        self.print_uncaught()
        adopt(item, self.parameters)

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_teardown(self) -> None:
        self.print_uncaught()

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_call(self, item: pytest.Item) -> None:
        """Leaves `expectedFailure` to the outer pytest, but only unittest knows whether that failure has come."""

        def fail_as_expected(case: object, error: object) -> None:
            self.allow_failure()
            cast(Any, item).addFailure(case, error)

        if any(getattr(getattr(item, name, None), "__unittest_expecting_failure__", False) for name in ("cls", "function")):
            vars(item).update(addExpectedFailure=fail_as_expected, addUnexpectedSuccess=lambda _case: None)
        else:
            self.allow_failure()
        self.print_uncaught()

    def allow_failure(self) -> None:
        """Tells the outer pytest that a failure from here on may be the one that an `xfail` expects."""
        os.write(self.stdout, b"The test has begun.\n")

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.has_passed |= report.when == "call" and report.passed

    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        """Drops `skipif`, which the outer pytest judges, and with the user's environment."""
        for node in (node for item in items for node in item.listchain()):
            node.own_markers = [marker for marker in node.own_markers if marker.name != "skipif"]

    def pytest_collection_finish(self, session: pytest.Session) -> None:
        """Tells the outer pytest of the parameters, if this is one of their controls."""
        if session.config.option.collectonly:
            from tidelock._parameters import outlines

            print("The parameters are:", json.dumps([{item.nodeid: outlines(item) for item in session.items}, sorted(MISSED)]))


def main() -> int:
    inside = Inside(bytes.fromhex(sys.argv[1]))
    if "--collect-only" in sys.argv:
        watch_variables(Path.cwd(), *json.loads(bytes.fromhex(sys.argv[2])))
    status = pytest.main([unquote(argument) for argument in sys.argv[3:]], plugins=[inside])
    if status == pytest.ExitCode.OK and inside.has_passed:
        # The scenario's check looks for this line. An exit with 0 is not enough: `pytest.exit` can give that.
        os.write(inside.stdout, b"\nThe test has passed.\n")
    return status


if __name__ == "__main__":
    sys.exit(main())
