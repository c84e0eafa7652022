"""The client of the channel through which a simulated process gives orders."""

import json
import subprocess
from collections.abc import Iterable, Sequence
from datetime import timedelta
from typing import Any

from tidelock._json import to_json

# pytest then shows a failed order at the line of the test that gave it.
__tracebackhide__ = True

CHANNEL = "/dev/tidelock/channel"

#: The name of a host or of a group, or several such names.
Hosts = str | Iterable[str]
#: A number is in seconds. A text is as in a scenario, such as "200ms" or "1s..5s".
Duration = float | timedelta | str


class OrderError(Exception):
    """Tidelock has refused an order, or could not carry it out."""


class OrderTimeout(OrderError, TimeoutError):
    """A host was not ready, or a command had not ended, within the order's timeout."""


class OrderMissed(OrderError):
    """A fault has found no process, connection or file to strike."""


class Cluster:
    """The hosts of the simulation in which this process runs.

    Each method returns once all hosts have carried its order out. A fault with no `duration` lasts
    until `heal`. Threads may share a cluster, and don't wait for each other's orders.
    """

    def hosts(self, group: Hosts | None = None) -> list[str]:
        """Returns the names of a group's hosts, or of all."""
        return self.order("list", group)

    def order(self, kind: str, hosts: Hosts | None = None, *, duration: Duration | None = None, **keys: object) -> list[str]:
        """Orders any fault, with the `keys` that it has in a scenario. Returns the hosts that it struck."""
        struck: list[str] = _ask({"do": kind, "hosts": _names(hosts), "for": _time(duration), **keys})["hosts"]
        return struck

    def crash(self, hosts: Hosts, *, duration: Duration | None = None) -> None:
        """Cuts the hosts' power, which loses what they have not synced."""
        self.order("crash", hosts, duration=duration)

    def pause(self, hosts: Hosts, *, duration: Duration | None = None, process: str | None = None) -> None:
        """Freezes the hosts' processes."""
        self.order("pause", hosts, duration=duration, process=process)

    def kill(self, hosts: Hosts, *, signal: str = "SIGKILL", duration: Duration | None = None, process: str | None = None) -> None:
        """Signals the hosts' processes. Those that end of it start again when the fault ends."""
        self.order("kill", hosts, signal=signal, duration=duration, process=process)

    def restart(self, hosts: Hosts, *, signal: str | None = None, process: str | None = None) -> None:
        """Kills the hosts' processes, or asks them to end with `signal`. Each starts again once it has ended."""
        self.order("restart", hosts, signal=signal, process=process)

    def partition(self, hosts: Hosts, peers: Hosts | None = None, *, one_way: bool = False, duration: Duration | None = None) -> None:
        """Cuts `hosts` off from `peers`, or else from all others, the test's own host included."""
        self.order("partition", hosts, peers=_names(peers), one_way=one_way, duration=duration)

    def heal(self, hosts: Hosts | None = None) -> None:
        """Ends the faults that are in force on the hosts, or on all."""
        self.order("heal", hosts)

    def quiet(self, duration: Duration | None = None) -> None:
        """Heals all hosts, and keeps chaos away for `duration`, or for good."""
        self.order("quiet", duration=duration)

    def upgrade(self, hosts: Hosts, to: str, *, timeout: Duration | None = None) -> None:
        """Takes one host after another to the version `to`. Each has `timeout` to get ready again."""
        self.order("upgrade", hosts, to=to, timeout=_time(timeout))

    def wait_until_ready(self, hosts: Hosts, *, process: str | None = None, timeout: Duration | None = None) -> None:
        """Waits until the hosts' processes run, and have shown their signs of readiness."""
        self.order("ready", hosts, process=process, timeout=_time(timeout))

    def run(
        self, host: str, command: Sequence[str], *, check: bool = True, process: str | None = None, timeout: Duration | None = None
    ) -> subprocess.CompletedProcess[str]:
        """Runs a command on `host`, with the user and the environment of its first process, or of `process`.

        With `check`, a status other than 0 raises `subprocess.CalledProcessError`. Bytes that are no
        UTF-8 come back as Python's "surrogateescape" decodes them.
        """
        words = command if isinstance(command, str) else list(command)
        reply = _ask({"do": "run", "hosts": [host], "command": words, "process": process, "timeout": _time(timeout)})
        ended = subprocess.CompletedProcess[str](words, reply["status"], reply["stdout"], reply["stderr"])
        if check:
            ended.check_returncode()
        return ended


def _names(hosts: Hosts | None) -> list[str] | None:
    if hosts is None:
        return None
    return [hosts] if isinstance(hosts, str) else sorted(hosts)


def _time(duration: Duration | None) -> str | None:
    if duration is None or isinstance(duration, str):
        return duration
    seconds = duration.total_seconds() if isinstance(duration, timedelta) else duration
    return f"{round(seconds * 1e9)}ns"


def _ask(keys: dict[str, object]) -> dict[str, Any]:
    order = to_json({key: value for key, value in keys.items() if value is not None})
    try:
        with open(CHANNEL, "r+b", buffering=0) as channel:
            channel.write(order.encode() + b"\n")
            line = bytearray()
            while not line.endswith(b"\n"):
                line += channel.read(1 << 16)
    except FileNotFoundError:
        raise OrderError("this process doesn't run inside Tidelock; mark the test with `pytest.mark.tidelock`") from None
    reply: dict[str, Any] = json.loads(line)
    if "error" in reply:
        raise (OrderTimeout if reply.get("timed_out") else OrderMissed if reply.get("missed") else OrderError)(reply["error"])
    return reply
