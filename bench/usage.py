"""Samples what a machine's cores, port and disk are doing, for phases.py."""

import json
import os
import threading
import time
from contextlib import suppress
from pathlib import Path

INTERVAL = 0.25
TICKS = os.sysconf("SC_CLK_TCK")


def seconds_of_process(pid: int) -> float:
    with suppress(OSError):
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])) / TICKS
    return 0


def read_counters(agent: int) -> dict[str, float]:
    """Processor seconds by what they went to, and bytes. `agent` is also a part of `user` and `kernel`."""
    user, nice, system, idle, disk_wait, irq, softirq, stolen = (int(word) / TICKS for word in Path("/proc/stat").read_text().split()[1:9])
    ports = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    paging = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return {"time": time.time(), "user": user + nice, "kernel": system + irq + softirq, "disk_wait": disk_wait, "idle": idle, "stolen": stolen,
            "agent": seconds_of_process(agent), "sent": max((int(port[9]) for port in ports if port[0] != "lo"), default=0),
            "disk": (int(paging["pgpgin"]) + int(paging["pgpgout"])) << 10}


def sample_until_exit(folder: Path) -> None:
    """Writes `usage.jsonl` beside the event log, in the background."""
    def sample() -> None:
        agent = 0
        with open(folder / "usage.jsonl", "w", buffering=1) as file:
            while True:
                with suppress(OSError, ValueError), open(folder / "events.jsonl") as events:
                    agent = agent or json.loads(events.readline()).get("pid", 0)
                print(json.dumps({name: round(value, 2) for name, value in read_counters(agent).items()}, separators=(",", ":")), file=file)
                time.sleep(INTERVAL)

    threading.Thread(target=sample, daemon=True).start()
