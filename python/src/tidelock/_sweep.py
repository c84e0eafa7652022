"""Runs a scenario's seeds through the `tidelock` command, and words what failed."""

import json
import shlex
import shutil
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

#: `_inside.py` prints this when it calls the test.
BEGUN = "The test has begun.\n"
#: In a control, `_inside.py` prints this before the outlines of all parameters.
OUTLINES = "The parameters are: "
#: So much of the end of the test's output is shown. The run's folder has all of it.
SHOWN_CHARACTERS = 20_000


@dataclass(frozen=True)
class Report:
    text: str
    #: Whether a seed has failed in which the test had begun, as an `xfail` expects. Otherwise the test could not be run.
    has_failed_seed: bool = False


@dataclass(frozen=True)
class Sweep:
    program: str
    #: It holds the scenario and the store, and afterwards the first run that failed.
    folder: Path
    seeds: str
    options: list[str]

    def run(self, scenario: str, origin: Path, driver: Mapping[str, object]) -> Report | None:
        """Returns a report unless every seed has passed. If all have, the folder is deleted.

        `scenario` is the user's text, from the file `origin`. `driver` is the process that runs the test.
        """
        whole = self._tidelock("with-driver", str(origin), json.dumps(driver), stdin=scenario)
        if whole.returncode != 0:
            shutil.rmtree(self.folder)
            return Report(whole.stderr.strip())
        path, store = self.folder / "scenario.yaml", str(self.folder / "store")
        path.write_text(whole.stdout, encoding="utf-8")
        sweep = self._tidelock("sweep", str(path), "--seeds", self.seeds, "--store", store, "--keep-failing-only", *self.options)
        if sweep.returncode == 0:
            shutil.rmtree(self.folder)
            return None
        summary = (sweep.stderr + sweep.stdout).strip()
        results = list(map(json.loads, self._tidelock("results", store, "--json").stdout.splitlines()))
        seed = min((result["seed"] for result in results if result["outcome"] != "passed"), default=None)
        if seed is None:
            return Report(f"tidelock exited with {sweep.returncode}:\n{summary}")
        run = self.folder / f"seed-{seed}"
        fetch = self._tidelock("fetch", store, "--seed", str(seed), "--out", str(run))
        if not run.exists():
            return Report(f"{summary}\n\nseed {seed} failed, and its run could not be fetched:\n{fetch.stderr}")
        files = [file for stream in ("stderr", "stdout") for file in sorted(run.glob(f"hosts/driver/*.{stream}"))]
        printed = "".join(file.read_text(encoding="utf-8", errors="replace") for file in files)
        output = printed.replace(BEGUN, "", 1)[-SHOWN_CHARACTERS:].strip()
        summary = "\n".join(line for line in sweep.stdout.splitlines() if not line.lstrip().startswith("tidelock fetch"))
        replay = shlex.join([self.program, "replay", str(run)])
        text = f"seed {seed} failed. The test printed:\n{output or '(nothing)'}\n\n{summary}\n\nTo replay seed {seed}:\n  {replay}"
        return Report(text, has_failed_seed=BEGUN in printed and any(result["outcome"] == "failed" for result in results))

    def collect(self, origin: Path, driver: Mapping[str, object], start_s: int) -> tuple[dict[str, Any], list[str]]:
        """Runs a `driver` that only collects tests, from this time on. Returns its outlines and missed variables, or none if it fails."""
        idle = {"general": {"stop_time": f"{start_s + 3600}s"}, "hosts": {"idle": {"processes": [{"path": "true"}]}}}
        process = json.dumps({**driver, "start_time": f"{start_s}s"})
        path, run = self.folder / "control.yaml", self.folder / "control"
        path.write_text(self._tidelock("with-driver", str(origin), process, stdin=json.dumps(idle)).stdout, encoding="utf-8")
        self._tidelock("run", str(path), "--workers", "1", "--out", str(run))
        printed = "".join(file.read_text(encoding="utf-8", errors="replace") for file in run.glob("hosts/driver/*.stdout"))
        shutil.rmtree(run, ignore_errors=True)
        path.unlink()
        outlines, missed = json.loads(printed.partition(OUTLINES)[2].partition("\n")[0] or "[{}, []]")
        return outlines, missed

    def _tidelock(self, *arguments: str, stdin: str = "") -> subprocess.CompletedProcess[str]:
        command = [self.program, *arguments]
        return subprocess.run(command, input=stdin, capture_output=True, encoding="utf-8", errors="replace", check=False)
