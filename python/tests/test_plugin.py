"""Each runs pytest on a project of its own, and looks at what a user would see."""

import shlex
import shutil
import subprocess
from datetime import date
from pathlib import Path

import pytest

from tidelock import Cluster, OrderError

HEAD = """
import pytest, socket, time
SLEEPER = {"path": "sleep", "args": "1d", "expected_final_state": "running"}
SCENARIO = {"general": {"stop_time": "1 min"}, "hosts": {"db": {"count": 2, "processes": [SLEEPER]}}}
"""


def run(pytester: pytest.Pytester, text: str, *options: str) -> pytest.RunResult:
    pytester.makepyfile(test_it=HEAD + text)
    return pytester.runpytest_subprocess("--tidelock-jobs=2", *options)


def test_a_failure_of_some_seeds_prints_a_command_that_replays_it(pytester: pytest.Pytester) -> None:
    test = """
@pytest.mark.tidelock(SCENARIO, seeds=1)
def test_luck(cluster):
    assert cluster.order("sync", "db", pick=1) == ["db0"]
"""
    result = run(pytester, test, "--tidelock-seeds=1..10")
    result.assert_outcomes(failed=1)
    result.stdout.fnmatch_lines(["*AssertionError: assert [[]'db1'[]] == *", "*10 seeds: ? failed, *"])
    command = next(line for line in result.outlines if line.startswith("  tidelock replay"))
    replay = subprocess.run(shlex.split(command), capture_output=True, text=True, check=False)
    assert "identical" in replay.stdout + replay.stderr


@pytest.mark.parametrize(
    ("marker", "body", "said"),
    [
        ("SCENARIO, seeds=1", "time.sleep(3600)", "*driver/python*: running"),
        ("SCENARIO, seeds=1", "pytest.skip()", "*can't be skipped inside*"),
        ("SCENARIO, seeds=[7]", "cluster.run('db0', ['sh', '-c', 'kill -ABRT 1000'])", "*killed by SIGABRT*"),
        ("SCENARIO, seeds=1", "cluster.crash(cluster.hosts())", "*the test runs to its end*"),
        ("SCENARIO, seeds=1", "pytest.exit('early', returncode=0)", "*the test runs to its end*"),
        ("'missing.yaml'", "pass", "*can't read the scenario*"),
        ("SCENARIO, seed=1", "pass", "*write `pytest.mark.tidelock(*"),
        ("SCENARIO, seeds=0", "pass", "*tidelock exited with 2*"),
        ("{**SCENARIO, 'fualts': []}", "pass", "*did you mean `faults`*"),
    ],
)
def test_what_is_no_pass_fails(pytester: pytest.Pytester, marker: str, body: str, said: str) -> None:
    result = run(pytester, f"@pytest.mark.tidelock({marker})\ndef test_one(cluster): {body}")
    result.assert_outcomes(failed=1)
    result.stdout.fnmatch_lines([said])


def test_fixtures_run_only_inside_and_marks_still_count(pytester: pytest.Pytester) -> None:
    test = """
@pytest.fixture
def name():
    assert socket.gethostname() == "driver"

@pytest.mark.tidelock(SCENARIO, seeds=1, chaos=True)
class TestSome:
    def test_inside(self, name): pass
    @pytest.mark.skip
    def test_skipped(self): pass
    @pytest.mark.xfail(strict=True)
    def test_wrong(self): assert False

def test_outside(): assert socket.gethostname() != "driver"
"""
    run(pytester, test).assert_outcomes(passed=2, skipped=1, xfailed=1)
    assert not list(pytester.path.glob(".tidelock-runs/test_inside*"))


@pytest.mark.parametrize("marker", ["'missing.yaml'", "{**SCENARIO, 'fualts': []}"])
def test_xfail_hides_no_test_that_could_not_run(pytester: pytest.Pytester, marker: str) -> None:
    result = run(pytester, f"@pytest.mark.xfail(strict=True)\n@pytest.mark.tidelock({marker})\ndef test_one(): pass")
    result.assert_outcomes(failed=1)
    assert result.ret == pytest.ExitCode.TESTS_FAILED


def test_the_driver_passes_only_by_its_own_word(pytester: pytest.Pytester) -> None:
    pytester.makefile(".yaml", twice="general: {stop_time: 9s}\nhosts: {db: {}}\nchecks: [{must_print: absent}]\nchecks: []")
    tests = """
@pytest.mark.tidelock({**SCENARIO, "host_option_defaults": {"allow": [{"exit": 1}]}}, seeds=1)
def test_allowed(): assert 1 == 2

@pytest.mark.tidelock({**SCENARIO, "faults": ({"do": "kill", "at": "5s"},), "checks": ({"must_not_print": "corrupt"},)}, seeds=1)
def test_tuples(): time.sleep(10); assert 3 == 4

@pytest.mark.tidelock("twice.yaml", seeds=1)
def test_repeated_key(): pass

@pytest.mark.xfail(strict=True)
@pytest.mark.tidelock({**SCENARIO, "hosts": {"db": {"processes": [{"path": "false", "ready": {"port": 1}}]}}}, seeds=1)
def test_never_begun(): pass
"""
    result = run(pytester, tests)
    result.assert_outcomes(failed=4)
    result.stdout.fnmatch_lines(["*assert 1 == 2", "*assert 3 == 4", "*twice.yaml:4*"])


def test_the_verdict_hears_what_the_test_logs_and_its_threads(pytester: pytest.Pytester) -> None:
    tests = """
import logging, threading

@pytest.mark.tidelock({**SCENARIO, "checks": [{"must_not_print": "corrupt"}]}, seeds=1)
def test_logged(): logging.getLogger("client").error("corrupt")

@pytest.mark.tidelock(SCENARIO, seeds=1)
def test_thread(): threading.Thread(target={}.pop, args=["key"]).start(); time.sleep(1)
"""
    run(pytester, tests).assert_outcomes(failed=2)


def test_what_the_test_has_caught_is_no_report_and_capsys_hears_no_log(pytester: pytest.Pytester) -> None:
    tests = """
import asyncio, logging, threading
pytestmark = pytest.mark.tidelock({**SCENARIO, "checks": [{"must_not_print": "corrupt"}]}, seeds=1)

@pytest.mark.parametrize("text", ["not yet", "corrupt"], ids=["harmless", "forbidden"])
def test_caught(text, capsys):
    try: assert False, text
    except AssertionError: logging.getLogger("test").exception("retrying")
    assert capsys.readouterr().err == ""

def test_task():
    async def check(): assert False, "stale"
    async def main(): asyncio.create_task(check()); await asyncio.sleep(1)
    asyncio.run(main())

def test_thread(capfd): threading.Thread(target={}.pop, args=["key"]).start(); time.sleep(1); capfd.readouterr()
"""
    result = run(pytester, tests, "-rp")
    result.assert_outcomes(passed=1, failed=3)
    result.stdout.fnmatch_lines(["PASSED *harmless*"])


def test_checks_get_the_projects_own_logs_and_a_teardowns_whole_lines(pytester: pytest.Pytester) -> None:
    pytester.makeconftest("import logging; logging.basicConfig(level=logging.INFO)")
    tests = """
import logging
pytestmark = pytest.mark.tidelock({**SCENARIO, "checks": [{"must_not_print": "^(LOST|INFO:)"}]}, seeds=1)

@pytest.fixture
def audit(): yield; print("LOST key")

def test_teardown(audit): pass
def test_level(): logging.getLogger("client").info("anything")
def test_sound(): pass
"""
    run(pytester, tests).assert_outcomes(passed=1, failed=2)


def test_a_file_that_grows_beside_the_test_is_no_input(pytester: pytest.Pytester) -> None:
    with subprocess.Popen(["sh", "-c", "while echo line >> server.log; do sleep 0.02; done"]) as server:
        try:
            result = run(pytester, "@pytest.mark.tidelock(SCENARIO, seeds=3)\ndef test_one(): pass")
        finally:
            server.kill()
    result.assert_outcomes(passed=1)


def test_a_project_whose_warnings_are_errors_fails_for_a_dead_thread_or_a_forgotten_await(pytester: pytest.Pytester) -> None:
    pytester.makeini("[pytest]\nfilterwarnings = error")
    tests = """
import threading
def refused(): raise ConnectionRefusedError
async def check(): pass

@pytest.mark.parametrize("work", [list, refused, check])
@pytest.mark.tidelock(SCENARIO, seeds=1)
def test_thread(work): threading.Thread(target=work).start(); time.sleep(1)
"""
    run(pytester, tests).assert_outcomes(passed=1, failed=2)


def test_warnings_that_addopts_makes_errors_and_unittests_skips_count(pytester: pytest.Pytester) -> None:
    pytester.makeini("[pytest]\naddopts = -W error")
    tests = """
import unittest
pytestmark = pytest.mark.tidelock(SCENARIO, seeds=1)
async def check(): pass
def test_unawaited(): check()

class TestOld(unittest.TestCase):
    def test_sound(self): pass
    @unittest.skip("later")
    def test_skipped(self): pass
"""
    run(pytester, tests).assert_outcomes(passed=1, failed=1, skipped=1)


def test_an_expected_failure_must_come(pytester: pytest.Pytester) -> None:
    tests = """
import unittest
pytestmark = pytest.mark.tidelock(SCENARIO, seeds=1)

@pytest.mark.xfail(strict=True)
def test_mended(): pass

class TestOld(unittest.TestCase):
    @unittest.expectedFailure
    def test_broken(self): self.fail()
    @unittest.expectedFailure
    def test_mended(self): pass
"""
    result = run(pytester, tests)
    result.assert_outcomes(failed=2, xfailed=1)
    result.stdout.no_fnmatch_line("FAILED*test_broken*")


@pytest.mark.parametrize("phase", ["setUp", "tearDown"])
def test_only_the_body_is_expected_to_fail(pytester: pytest.Pytester, phase: str) -> None:
    test = f"""
import unittest

@pytest.mark.tidelock(SCENARIO, seeds=1)
class TestOld(unittest.TestCase):
    def {phase}(self): raise RuntimeError
    @unittest.expectedFailure
    def test_broken(self): self.fail()
"""
    run(pytester, test).assert_outcomes(failed=1)


def test_the_driver_changes_no_other_host_and_shares_their_date(pytester: pytest.Pytester) -> None:
    test = """
import pathlib
SHADOWS = {
    "general": {"stop_time": "1 min"},
    "network": {"graph": {"type": "1_gbit_switch"}},
    "hosts": {"server": {"network_node_id": 0, "processes": [SLEEPER, {"path": pathlib.Path("/bin/true")}]}},
    "faults": [{"do": "clock_jump", "at": 0, "by": "10000d"}],
    "checks": [{"deadline": "10s"}],
}

@pytest.mark.tidelock(SHADOWS, seeds=1)
def test_one(cluster):
    assert socket.gethostbyname("server") == "11.0.0.1"
    assert cluster.run("server", [pathlib.Path("/usr/bin/env"), "A=\\x7f"]).stdout == "A=\\x7f\\n"
    assert time.strftime("%Y") == "2027"
    time.sleep(20)
"""
    run(pytester, test).assert_outcomes(passed=1)


def test_the_projects_own_options_reach_the_test(pytester: pytest.Pytester) -> None:
    pytester.makeconftest("def pytest_addoption(parser): parser.getgroup('own').addoption('--rounds', type=int, default=1)")
    test = "@pytest.mark.tidelock(SCENARIO, seeds=1)\ndef test_one(request): assert request.config.getoption('--rounds') == 7"
    run(pytester, test, "--rounds=7").assert_outcomes(passed=1)


def test_an_option_that_holds_an_open_file_is_named_and_left_out(pytester: pytest.Pytester) -> None:
    pytester.makeconftest("import sys\ndef pytest_addoption(parser): parser.addoption('--sink', default=sys.stdout)")
    result = run(pytester, "@pytest.mark.filterwarnings('error')\n@pytest.mark.tidelock(SCENARIO, seeds=1)\ndef test_one(): pass")
    result.assert_outcomes(passed=1)
    result.stdout.fnmatch_lines(["*`sink` has its default*"])


def test_a_parameter_has_the_value_with_which_it_was_collected(pytester: pytest.Pytester, monkeypatch: pytest.MonkeyPatch) -> None:
    test = """
import os, types, uuid
from unittest import mock
pytestmark = pytest.mark.tidelock(SCENARIO, seeds=1)
MODE, SENTINEL = os.environ.get("MODE", "good"), object()

@pytest.mark.parametrize("given", [{"mode": MODE}, {"mode": MODE, "hook": lambda: 0}])
def test_wrong(given): assert given["mode"] == "good"

@pytest.mark.parametrize("given", [types.SimpleNamespace(mode=MODE, key=uuid.uuid4())])
def test_carried(given): assert given.mode == "bad"

@pytest.mark.parametrize("given", [[SENTINEL, lambda: 0, set("abcdefgh"), mock.Mock(), bytes(1 << 20)]])
def test_kept(given): assert given[0] is SENTINEL
"""
    monkeypatch.setenv("MODE", "bad")
    result = run(pytester, test)
    result.assert_outcomes(passed=2, failed=2)
    result.stdout.fnmatch_lines(["*assert 'bad' == 'good'*", "*`given` has another value inside*"])


def test_no_parameter_brings_the_real_date_in(pytester: pytest.Pytester, monkeypatch: pytest.MonkeyPatch) -> None:
    test = """
import os, threading, time
from datetime import datetime, timedelta
pytestmark = pytest.mark.tidelock(SCENARIO, seeds=1)
CLOCKS = [datetime.now, time.time, time.time_ns, lambda: datetime.now().isoformat()]

@pytest.mark.parametrize("given", [[read() for read in CLOCKS], [*(read() for read in CLOCKS), threading.Lock()]])
def test_past(given): assert all(then <= read() for then, read in zip(given, CLOCKS))

@pytest.mark.parametrize("given", [[datetime(YEAR, 6, 1), threading.Lock()]])
def test_fixed(given): assert given[0].year == YEAR

@pytest.mark.parametrize("given", [[os.environ.get("MODE"), datetime.now() + timedelta(days=1)]])
def test_mixed(given): assert given[0] == "bad" and abs(given[1] - datetime.now() - timedelta(days=1)) < timedelta(minutes=1)

@pytest.mark.parametrize("given", [[os.environ.get("MODE"), datetime.now(), threading.Lock()]])
def test_mixed_and_not_to_be_carried(given): pass
"""
    monkeypatch.setenv("MODE", "bad")
    result = run(pytester, test.replace("YEAR", str(date.today().year)))
    result.assert_outcomes(passed=4, failed=1)
    result.stdout.fnmatch_lines(["*_ test_mixed_and_not_to_be_carried*", "*`given` has another value inside*"])


def test_a_reading_of_the_clock_is_known_by_no_looks(pytester: pytest.Pytester, monkeypatch: pytest.MonkeyPatch) -> None:
    test = """
import dataclasses, os, uuid
from datetime import date, datetime, timedelta
pytestmark = pytest.mark.tidelock(SCENARIO, seeds=1)
FAR = timedelta(days=3000)

@dataclasses.dataclass(frozen=True)
class Token:
    key: uuid.UUID
    made: float

@pytest.mark.parametrize("given", [[date.today() - FAR], [date.today() + FAR]])
def test_distant(given): assert abs(given[0] - date.today()) == FAR

@pytest.mark.parametrize("given", [[time.monotonic(), time.strftime("%d %b %y")]])
def test_unusual(given): assert 0 <= time.monotonic() - given[0] < 60 and given[1] == time.strftime("%d %b %y")

@pytest.mark.parametrize("given", [{"created": datetime.now(), "since": "YEAR-06-01", "until": date(2000, 6, 1)}])
def test_beside_fixed_dates(given): assert given["since"] == "YEAR-06-01" and given["created"].date() == date.today()

@pytest.mark.parametrize("given", [Token(uuid.uuid4(), time.time())])
def test_beside_a_random_value(given): assert 0 <= time.time() - given.made < 60

@pytest.mark.parametrize("given", [[os.environ.get("DAY", "YEAR-01-01")]])
def test_date_of_a_variable(given): assert given == ["YEAR-02-02"]
"""
    year = str(date.today().year)
    monkeypatch.setenv("DAY", f"{year}-02-02")
    run(pytester, test.replace("YEAR", year)).assert_outcomes(passed=6)


def test_one_part_from_the_clock_and_a_variable_never_passes_without_the_variable(pytester: pytest.Pytester, monkeypatch: pytest.MonkeyPatch) -> None:
    test = """
import os
from datetime import date
pytestmark = pytest.mark.tidelock(SCENARIO, seeds=1)
MODE = os.getenv("MODE", "good")

@pytest.mark.parametrize("given", [[f"{MODE}-{date.today()}"]])
def test_mixed(given): assert given[0].startswith("good")

@pytest.mark.parametrize("given", [(MODE, date.today(), time.time())])
def test_pair(given): assert given[:2] == ("bad", date.today()) and 0 <= time.time() - given[2] < 60
"""
    monkeypatch.setenv("MODE", "bad")
    result = run(pytester, test)
    result.assert_outcomes(passed=1, failed=1)
    result.stdout.fnmatch_lines(["*_ test_mixed*", "*`given` has another value inside*"])


def test_the_cache_starts_empty_in_each_seed(pytester: pytest.Pytester) -> None:
    test = """
@pytest.mark.tidelock(SCENARIO, seeds=2)
def test_one(cache):
    assert cache.get("a/b", 0) == 0
    cache.set("a/b", 1)
    assert cache.get("a/b", 0) == 1
"""
    run(pytester, test).assert_outcomes(passed=1)


def test_the_binarys_folder_never_becomes_the_rootdir(pytester: pytest.Pytester, tmp_path: Path) -> None:
    program, test = tmp_path / "tidelock", "@pytest.mark.tidelock(SCENARIO, seeds=1)\ndef test_one(): pass"
    program.symlink_to(str(shutil.which("tidelock")))
    pytester.makeini("[pytest]")
    run(pytester, test, "--tidelock", str(program)).stderr.fnmatch_lines([f"*write --tidelock={program}*"])
    run(pytester, test, "--tidelock", str(program), "test_it.py").assert_outcomes(passed=1)


def test_there_is_no_cluster_outside() -> None:
    with pytest.raises(OrderError, match="doesn't run inside Tidelock"):
        Cluster().heal()
