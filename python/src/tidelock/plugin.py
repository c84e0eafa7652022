"""The pytest plugin.

A marked test doesn't run in the pytest that collected it. That one sweeps the test's scenario, in which
one more host runs pytest again, for that test alone. So the test's fixtures run inside the simulation too.
"""

import json
import os
import pickle
import re
import shutil
import sys
import tempfile
import warnings
from collections.abc import Generator, Iterable, Mapping
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import TYPE_CHECKING
from urllib.parse import quote

import pytest

from tidelock import _parameters
from tidelock._json import to_json
from tidelock.cluster import Cluster

if TYPE_CHECKING:
    from tidelock._sweep import Report, Sweep

#: Guests see no name that begins with `.tidelock-`, so what is kept here changes no later run.
RUNS = ".tidelock-runs"
#: When the two controls of a file's parameters start. No part of one's date or time is the other's, or today's.
CONTROL_STARTS_S = (10_000 * 86_400, 10_400 * 86_400 + 47_231)
#: As JSON: whether a control shows the variables that it is given, and their values.
NO_VARIABLES = "[0, {}]"
#: By the test's file, the control's start and its variables: the outlines of each test, and the variables that were missed.
CONTROLS = pytest.StashKey[dict[tuple[Path, int, str], tuple[dict[str, dict[str, _parameters.Outline]], list[str]]]]()


@dataclass(frozen=True)
class Marked:
    """The arguments of `pytest.mark.tidelock`."""

    #: A path relative to the test's file, or the scenario itself.
    scenario: str | os.PathLike[str] | Mapping[str, object]
    #: How many, from 1 on, or which.
    seeds: int | Iterable[int] = 10
    chaos: bool = False


def pytest_addoption(parser: pytest.Parser) -> None:
    group = parser.getgroup("tidelock")
    group.addoption("--tidelock", default="tidelock", metavar="PROGRAM", help="Tidelock's binary, if it is not in PATH")
    group.addoption("--tidelock-seeds", metavar="FIRST..LAST", help="these seeds in place of each test's own, such as 1..500 or 7,41")
    group.addoption("--tidelock-jobs", type=int, metavar="N", help="the most seeds to run at once (default: one for each processor)")
    group.addoption("--tidelock-chaos", action="store_true", help="have chaos in every simulated test")


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "tidelock(scenario, seeds=10, chaos=False): run the test inside the scenario, once for each seed")
    if _has_moved_rootdir(config):
        raise pytest.UsageError(f"write --tidelock={config.option.tidelock}, or else pytest seeks its rootdir and its configuration from there")


def _has_moved_rootdir(config: pytest.Config) -> bool:
    """Pytest chooses its rootdir before it knows any plugin's options, and takes each argument that names a file for a test's path."""
    program, here, root = config.option.tidelock, config.invocation_params.dir, config.rootpath
    arguments = [*os.environ.get("PYTEST_ADDOPTS", "").split(), *map(str, config.invocation_params.args)]
    is_apart = ("--tidelock", program) in pairwise(arguments)
    is_projects = root == here or config.option.rootdir or config.option.inifilename or (config.inipath and here.is_relative_to(root))
    return is_apart and not is_projects and (here / program).exists() and Path(os.path.abspath(here / program)).is_relative_to(root)


@pytest.fixture(scope="session")
def cluster() -> Cluster:
    """The hosts of the simulation in which the test runs."""
    return Cluster()


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if config.pluginmanager.has_plugin("tidelock-inside"):
        return
    for place, item in enumerate(items):
        if item.parent and item.get_closest_marker("tidelock"):
            items[place] = SimulatedTest.from_parent(item.parent, name=item.name, original=item)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Keeps `xfail` from hiding that a test could not be run."""
    report = yield
    if isinstance(item, SimulatedTest) and item.could_not_run and hasattr(report, "wasxfail"):
        report.outcome = "failed"
        del report.wasxfail
    return report


class SimulatedTest(pytest.Item):
    """Stands in for a marked test, outside the simulation."""

    def __init__(self, *, name: str, parent: pytest.Collector, original: pytest.Item) -> None:
        super().__init__(name, parent)
        self.original = original
        self.could_not_run = False
        self.own_markers.extend(original.own_markers)
        self.keywords.update(original.keywords)
        for owner in (getattr(original, name, None) for name in ("cls", "obj")):
            if getattr(owner, "__unittest_skip__", False):
                self.add_marker(pytest.mark.skip(getattr(owner, "__unittest_skip_why__", "")))
            if getattr(owner, "__unittest_expecting_failure__", False):
                self.add_marker(pytest.mark.xfail(strict=True))

    def reportinfo(self) -> tuple[os.PathLike[str] | str, int | None, str]:
        return self.original.reportinfo()

    def runtest(self) -> None:
        report = self._sweep()
        if report is not None:
            self.could_not_run = not report.has_failed_seed
            has_raises = any("raises" in marker.kwargs for marker in self.iter_markers("xfail"))
            advice = "\n\nNo exception leaves a simulation, so remove `raises` from `xfail`." if has_raises else ""
            pytest.fail(report.text + advice, pytrace=False)

    def _sweep(self) -> "Report | None":
        """Returns a report unless every seed has passed."""
        # Each simulated pytest loads this plugin too, and would pay for this import in every seed.
        from tidelock._sweep import Report, Sweep

        marker, option = next(self.iter_markers("tidelock")), self.config.option
        try:
            marked = Marked(*marker.args, **marker.kwargs)
        except TypeError as error:
            return Report(f"write `pytest.mark.tidelock(scenario, seeds=10, chaos=False)`: {error}")
        if shutil.which(option.tidelock) is None:
            return Report(f"`{option.tidelock}` was not found; put Tidelock's binary in PATH, or name it with --tidelock")
        origin = self.path if isinstance(marked.scenario, Mapping) else self.path.parent / marked.scenario
        try:
            scenario = to_json(marked.scenario, indent=1) if isinstance(marked.scenario, Mapping) else origin.read_text(encoding="utf-8")
        except (OSError, TypeError, ValueError) as error:
            return Report(f"can't read the scenario in {origin}: {error}")

        runs = self.config.rootpath / RUNS
        runs.mkdir(exist_ok=True)
        (runs / ".gitignore").write_text("*\n")
        if hasattr(self.config, "cache"):
            # Guests list the project's folder. If pytest made its cache there only later, a seed's second run would differ.
            self.config.cache.mkdir("tidelock")
        folder = tempfile.mkdtemp(prefix=re.sub(r"\W+", "-", self.name, flags=re.ASCII)[:80] + "-", dir=runs)
        options = ["--chaos"] if marked.chaos or option.tidelock_chaos else []
        options += ["--jobs", str(option.tidelock_jobs)] if option.tidelock_jobs is not None else []
        sweep = Sweep(option.tidelock, Path(folder), option.tidelock_seeds or _seeds(marked.seeds), options)
        test = f"{self.path}::{self.nodeid.partition('::')[2]}"
        return sweep.run(scenario, origin, self._process([test], self._packed_parameters(sweep, origin)))

    def _packed_parameters(self, sweep: "Sweep", origin: Path) -> _parameters.Parameters:
        """Makes the controls, once for each file. One is enough for a test whose parameters are the same there."""
        own, known = _parameters.outlines(self.original), self.config.stash.setdefault(CONTROLS, {})

        def in_control(start_s: int, variables: str = NO_VARIABLES) -> dict[str, _parameters.Outline] | None:
            key = (self.path, start_s, variables)
            if key not in known:
                known[key] = sweep.collect(origin, self._process([str(self.path), "--collect-only"], {}, variables), start_s)
            return known[key][0].get(self.nodeid)

        if not own:
            return {}
        first = in_control(CONTROL_STARTS_S[0])
        second = first if first in (own, None) else in_control(CONTROL_STARTS_S[1])
        missed = {name: os.environ[name] for name in known[self.path, CONTROL_STARTS_S[0], NO_VARIABLES][1] if name in os.environ}
        # Both are given the values, since a longer argument would move each reading of the clock.
        pair = [in_control(CONTROL_STARTS_S[0], json.dumps([shows, missed])) if missed and first != second else first for shows in (0, 1)]
        controls = [control for control in (first, second, *pair) if control]
        return _parameters.pack(self.original, controls if len(controls) == 4 else None)

    def _process(self, tests: list[str], parameters: _parameters.Parameters, variables: str = NO_VARIABLES) -> dict[str, object]:
        """Returns the scenario's entry for a pytest that takes only these `tests`."""
        config = self.config
        arguments = list(tests)
        arguments += [f"--rootdir={config.rootpath}", f"--import-mode={config.option.importmode}"]
        arguments += ["-c", str(config.inipath)] if config.inipath else []
        # Options such as `-n` and `--cov` are for the outer pytest, which also judges an `xfail`.
        arguments += ["-o", "addopts=", "--runxfail", "-o", "cache_dir=/dev/shm/pytest", "--capture=no", "--quiet", "-rN"]
        arguments += [f"-W{rule}" for rule in config.option.pythonwarnings or []]
        script, options = Path(__file__).with_name("_inside.py"), pickle.dumps((self._own_options(), parameters)).hex()
        return {
            "path": sys.executable,
            "args": ["-B", "-u", str(script), options, variables.encode().hex(), *(quote(argument, safe="/:=[] ") for argument in arguments)],
            "working_directory": str(config.rootpath),
            # The hosts' default environment must not take the test's assertions away.
            "environment": {"PYTHONPATH": os.pathsep.join(os.path.abspath(path) for path in sys.path), "PYTHONOPTIMIZE": ""},
        }

    def _own_options(self) -> dict[str, object]:
        """Returns the values of the options that the test's `conftest.py` files add."""
        parser = pytest.Parser(_ispytest=True)
        given = {"parser": parser, "pluginmanager": self.config.pluginmanager}
        conftests = [str(folder / "conftest.py") for folder in self.path.parents]
        for hook in self.config.hook.pytest_addoption.get_hookimpls():
            if hook.plugin_name in conftests:
                hook.function(*(given[name] for name in hook.argnames))
        values = {name: self.config.getoption(name, None) for name in vars(parser.parse_known_args([])) if name != "file_or_dir"}
        return {name: value for name, value in values.items() if _can_enter(name, value)}


def _can_enter(name: str, value: object) -> bool:
    try:
        pickle.dumps(value)
    except (pickle.PicklingError, TypeError, AttributeError) as error:
        # The test's filters are for its own warnings.
        with warnings.catch_warnings():
            warnings.simplefilter("always")
            warnings.warn(pytest.PytestWarning(f"the option `{name}` has its default inside the simulation: {error}"), stacklevel=1)
        return False
    return True


def _seeds(seeds: int | Iterable[int]) -> str:
    if isinstance(seeds, str):
        return seeds
    return f"1..{seeds}" if isinstance(seeds, int) else ",".join(map(str, seeds))
