import time

from rig import Fleet, finish, verdict

FREEZE, THAW = 0xC0045877, 0xC0045878
fleet = Fleet()
fleet.write("one.yaml", "general: { stop_time: 60 s }\nhosts:\n  a:\n    processes: [{ path: ./guest, args: '0 0' }]\n")


def sweep_with(count):
    """So many workers' disks hang. A healthy worker joins when they have had their turns."""
    stalled, frozen = [fleet.add_worker(disk="256M") for _ in range(count)], []
    sweep = lambda last: fleet.desk.spawn(
        "sweep", "scenario/one.yaml", "--seeds", f"1..{last}", *fleet.on(f"with-{count}"), "--lease", "2s"
    )
    time.sleep(1)
    finish(sweep(8), 30)
    try:
        for it in stalled:
            it.control(FREEZE)
            frozen.append(it)
        last = sweep(9)
        time.sleep(8)
        fleet.add_worker()
        return finish(last, 30)[0]
    finally:
        [it.control(THAW) for it in frozen]
        [it.kill() for it in fleet.workers]


if sweep_with(1) != 0:
    verdict(2, "can't tell: the control, with one stalled worker, didn't pass")
status = sweep_with(2)
verdict(
    {0: 0, None: 1}.get(status, 2),
    "with two stalled workers, the sweep "
    + ("still waits after 15 leases, beside an idle healthy worker" if status is None else f"exits with {status}"),
)
