"""Samples what a machine's cores, port and disk are doing, and what the job's agents and tracers use, for phases.py."""

import json
import os
import threading
import time
from contextlib import suppress
from pathlib import Path

INTERVAL = 0.1
TICKS, PAGE = os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGE_SIZE")
ROLES = {"tocsin-agent": "agent", "tocsin-tracer": "tracer"}


class Daemons:
    """The agents and tracers that work under one folder. Those that have ended keep their processor time."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.strangers: set[str] = set()
        self.seconds: dict[str, dict[str, float]] = {role: {} for role in ROLES.values()}

    def read(self) -> dict[str, float]:
        """Processor seconds of all, and the private memory of the largest. A checkpoint's buffers are shared, and so do not count."""
        memory = dict.fromkeys(ROLES.values(), 0)
        pids = set(filter(str.isdigit, os.listdir("/proc")))
        self.strangers &= pids
        for pid in pids - self.strangers:
            with suppress(OSError):
                name, _, fields = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(")")
                if name not in ("mpiexec", *ROLES) or not Path(os.readlink(f"/proc/{pid}/cwd")).is_relative_to(self.folder):
                    self.strangers.add(pid)
                elif role := ROLES.get(name):
                    self.seconds[role][pid] = sum(map(int, fields.split()[11:13])) / TICKS
                    resident, shared = map(int, Path(f"/proc/{pid}/statm").read_text().split()[1:3])
                    memory[role] = max(memory[role], (resident - shared) * PAGE)
        return {**{role: sum(each.values()) for role, each in self.seconds.items()}, **{f"{role}_memory": size for role, size in memory.items()}}


def read_counters() -> dict[str, float]:
    """Seconds of the cores that this process may use, by what they went to, and bytes."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    cores = [words[1:9] for words in map(str.split, Path("/proc/stat").read_text().splitlines()) if words[0] in names]
    user, nice, system, idle, disk_wait, irq, softirq, stolen = (sum(map(int, column)) / TICKS for column in zip(*cores, strict=True))
    ports = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    paging = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return {"time": time.time(), "user": user + nice, "kernel": system + irq + softirq, "disk_wait": disk_wait, "idle": idle, "stolen": stolen,
            "sent": max((int(port[9]) for port in ports if port[0] != "lo"), default=0), "disk": (int(paging["pgpgin"]) + int(paging["pgpgout"])) << 10}


def sample_until_exit(folder: Path) -> None:
    """Writes `usage.jsonl` beside the event log, in the background. With many daemons it samples less often, to take at most a tenth of a core."""
    def sample() -> None:
        daemons = Daemons(folder)
        with open(folder / "usage.jsonl", "w", buffering=1) as file:
            while True:
                began = time.thread_time()
                counters = {**read_counters(), **daemons.read()}
                print(json.dumps({name: round(value, 2) for name, value in counters.items()}, separators=(",", ":")), file=file)
                time.sleep(max(INTERVAL, 9 * (time.thread_time() - began)))

    threading.Thread(target=sample, daemon=True).start()
