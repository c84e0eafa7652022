"""Runs tidelock, and says what it answered. This knows no record and no fleet, so other processes can share the work."""

import hashlib
import json
import shutil
import subprocess
import time
import uuid
from dataclasses import dataclass
from pathlib import Path
from typing import Any

GONE_BACK = "had gone back"
COMMAND_LIMIT_S = 400

Event = dict[str, Any]


@dataclass
class Commands:
    tidelock: str
    folder: Path
    variables: dict[str, str]

    def new_path(self) -> Path:
        return self.folder / "runs" / uuid.uuid4().hex

    def run(self, *arguments: object, node: Any = None, is_new: bool = False, kill_after: float | None = None) -> Event:
        """Runs tidelock, and returns the fields of its event. A client that `is_new` has no receipts."""
        words, began, was_killed, hung = [*map(str, arguments)], time.time(), False, False
        state = self.new_path()
        variables = {"XDG_STATE_HOME": str(state)} if is_new else {}
        pipes: Event = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True, "errors": "replace"}
        line = [self.tidelock, *words]
        if node:
            process = node.spawn(line, variables, **pipes)
        else:
            process = subprocess.Popen(line, env=self.variables | variables, cwd=self.folder, stdin=subprocess.DEVNULL, **pipes)
        try:
            out, err = process.communicate(timeout=kill_after or (None if node else COMMAND_LIMIT_S))
        except subprocess.TimeoutExpired:
            process.kill()
            (out, err), was_killed, hung = process.communicate(), True, not kill_after
        shutil.rmtree(state, ignore_errors=True)
        was_killed = process.returncode < 0 and (was_killed or bool(node and node.was_killed))
        ending = {"ended": time.time(), "exit": process.returncode, "killed": was_killed, "hung": hung}
        return {"words": words, "began": began, **ending, "out": out, "err": err[-3000:], "is_new": is_new, "has_gone_back": GONE_BACK in err}

    def describe(self, folder: Path) -> Event | None:
        """What a run's folder holds, and whether it verifies. Removes it."""
        if not folder.exists():
            return None
        verify, files = self.run("verify", folder), hashlib.sha256()
        for path in sorted((folder / "hosts").rglob("*")):
            files.update(str(path.relative_to(folder)).encode() + hashlib.sha256(path.read_bytes() if path.is_file() else b"/").digest())
        manifest = json.loads((folder / "manifest.json").read_text()) if verify["exit"] == 0 else {}
        shutil.rmtree(folder)
        failures = sorted({failure["signature"] for failure in manifest.get("failures", [])})
        fields = {key: manifest.get(key) for key in ("seed", "digest", "outcome")}
        return {"verifies": verify["exit"] == 0, "files": files.hexdigest(), **fields, "failures": failures}

    def fetch(self, address: list[object], name: str, digest: str, **how: Any) -> Event:
        folder, choice = self.new_path(), ["--digest", digest] if " " in name else []
        event = self.run("fetch", *address, "--seed", name.split()[0], *choice, "--out", folder / "run", **how)
        event |= {"name": name, "run": self.describe(folder / "run")}
        shutil.rmtree(folder, ignore_errors=True)
        return event

    def plain_run(self, scenario: Path, manner: str | None, name: str) -> Event:
        (seed, *branches), folder = name.split(), self.new_path()
        words = [manner] * bool(manner) + [word for branch in branches for word in ("--branch", branch)]
        event = self.run("run", scenario, "--seed", seed, "--workers", 1, "--out", folder, *words)
        return {"manner": manner, "name": name, "exit": event["exit"], "err": event["err"][-300:], "run": self.describe(folder)}
