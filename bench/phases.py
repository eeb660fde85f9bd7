#!/usr/bin/python3
"""Says where the time of each checkpoint and rollback went, as a table in Markdown.

  phases.py FOLDER...

Each folder has the `events.jsonl` and the `usage.jsonl` that machines.py has left on one machine. They may be compressed by gzip.
A phase begins when the last machine has ended the one before. The shares are of all cores, on all machines, until 90% of those have ended it.
"""

import gzip
import json
import sys
from bisect import bisect_left
from collections.abc import Iterator
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

Line = dict[str, Any]
CORE_STATES = ("user", "kernel", "disk_wait", "idle", "stolen")
CHECKPOINT = ("parked", "saved", "published", "encoded")
ROLLBACK = ("frozen", "fetched", "undone", "restored")


def read_lines(path: Path) -> list[Line]:
    text = path.read_text() if path.exists() else gzip.decompress(path.with_suffix(".jsonl.gz").read_bytes()).decode()
    return [json.loads(line) for line in text.split("\n")[:-1]]


class Machine:
    def __init__(self, folder: Path):
        self.events = [{**event, "time": event["time_ns"] / 1e9} for event in read_lines(folder / "events.jsonl")]
        self.usage = read_lines(folder / "usage.jsonl")
        self.node = self.events[0]["node"]

    def end_of(self, phase: str, after: float, before: float) -> float | None:
        return next((event["time"] for event in self.events if event.get("name") == phase and after <= event["time"] <= before), None)

    def counters_at(self, moment: float) -> Line:
        index = min(max(bisect_left([sample["time"] for sample in self.usage], moment), 1), len(self.usage) - 1)
        earlier, later = self.usage[index - 1:index + 1]
        share = min(max((moment - earlier["time"]) / (later["time"] - earlier["time"]), 0), 1)
        return {name: value + share * (later[name] - value) for name, value in earlier.items()}

    def use_between(self, start: float, end: float) -> Line:
        before, after = self.counters_at(start), self.counters_at(end)
        return {name: after[name] - before[name] for name in before}


class Episode(NamedTuple):
    title: str
    start: float
    end: float
    phases: tuple[str, ...]


def find_episodes(machines: list[Machine]) -> Iterator[Episode]:
    events = sorted((event for machine in machines for event in machine.events), key=lambda event: event["time"])
    first_fault = None
    for event in events:
        if event["event"] in ("death", "eviction"):
            first_fault = first_fault or event
        elif event.get("state") == "saved":
            yield Episode(f"Checkpoint {event['version']}", event["parked_ns"] / 1e9, event["time"], CHECKPOINT)
        elif event.get("state") == "restored" and first_fault:
            yield Episode("A rank's kill" if first_fault["event"] == "death" else "A node's loss", first_fault["time"], event["time"], ROLLBACK)
            first_fault = None


def describe_use(uses: list[Line]) -> str:
    total = {name: sum(use[name] for use in uses) for name in uses[0]}
    cores = sum(total[name] for name in CORE_STATES) or 1
    shares = [total["user"] + total["kernel"], total["agent"], total["disk_wait"], total["idle"], total["stolen"]]
    rates = [median(use[name] / (use["time"] or 1) for use in uses) / 1e6 for name in ("sent", "disk")]
    return " | ".join([*(f"{100 * share / cores:.0f}" for share in shares), *(f"{rate:.0f}" for rate in rates)])


def report(machines: list[Machine], episode: Episode) -> None:
    clock_error = 0.1
    start = episode.start
    print(f"| **{episode.title}** | | | {episode.end - episode.start:.1f} |" + " |" * 8)
    for phase in episode.phases:
        ends = sorted((end, index) for index, machine in enumerate(machines)
                      if (end := machine.end_of(phase, episode.start - clock_error, episode.end + clock_error)))
        if not ends:
            continue
        half, most, last = (ends[int(share * (len(ends) - 1))][0] for share in (0.5, 0.9, 1))
        laggard = machines[ends[-1][1]]
        typical = describe_use([machines[index].use_between(start, max(most, start)) for _, index in ends])
        print(f"| {phase} | {half - start:.2f} | {most - start:.2f} | {last - start:.2f} | {typical} | "
              f"{laggard.node}: {describe_use([laggard.use_between(start, last)]).replace(' | ', ', ')} |")
        start = last


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    machines = [Machine(Path(folder)) for folder in sys.argv[1:]]
    print("| Phase | Half done, s | 90% | The last | Busy, % | Of that, the agent | Waiting for the disk | Idle | Stolen | Sent, MB/s | Disk, MB/s "
          "| The last node, and the same for it |")
    print("|---|" + "--:|" * 10 + "---|")
    for episode in find_episodes(machines):
        report(machines, episode)


if __name__ == "__main__":
    main()
