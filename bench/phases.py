#!/usr/bin/python3
"""Says where the time of a job's start, outputs, checkpoints, rollbacks and resume went, as tables in Markdown.

Each folder has the logs that machines.py has left on one machine. They may be compressed by gzip.
A phase begins when the last node has ended the one before. The shares are of all cores, on all machines, until 90% of the nodes have ended it.
"""

import argparse
import gzip
import json
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

Line = dict[str, Any]
CORE_STATES = ("user", "kernel", "disk_wait", "idle", "stolen")
START = ("agent_start", "start")
CHECKPOINT = ("parked", "saved", "published", "encoded")
ROLLBACK = ("frozen", "fetched", "undone", "restored")
RESUME = ("agent_start", *ROLLBACK[1:])
CLOCK_ERROR = 0.1
USE_TITLES = "Busy, % | Of that, agents | Tracers | Waiting for the disk | Idle | Stolen | Sent, MB/s | Disk, MB/s"


def read_lines(path: Path) -> list[Line]:
    packed = path.with_suffix(".jsonl.gz")
    text = path.read_text() if path.exists() else gzip.decompress(packed.read_bytes()).decode() if packed.exists() else ""
    return [json.loads(line) for line in text.split("\n")[:-1]]


class Machine:
    def __init__(self, folder: Path):
        self.events = [{**event, "time": event["time_ns"] / 1e9} for event in read_lines(folder / "events.jsonl")]
        self.usage = read_lines(folder / "usage.jsonl")
        self.sample_times = [sample["time"] for sample in self.usage]
        self.marks = read_lines(folder / "marks.jsonl")

    def counters_at(self, moment: float) -> Line:
        index = min(max(bisect_left(self.sample_times, moment), 1), len(self.usage) - 1)
        earlier, later = self.usage[index - 1:index + 1]
        share = min(max((moment - earlier["time"]) / (later["time"] - earlier["time"]), 0), 1)
        return {name: value + share * (later[name] - value) for name, value in earlier.items()}

    def use_between(self, start: float, end: float) -> Line:
        before, after = self.counters_at(start), self.counters_at(end)
        return {name: after[name] - before[name] for name in before}

    def peak(self, name: str, start: float, end: float) -> float:
        return float(max((sample[name] for sample in self.usage[bisect_left(self.sample_times, start):bisect_left(self.sample_times, end) + 1]), default=0))


class Episode(NamedTuple):
    title: str
    start: float
    end: float
    phases: tuple[str, ...] = ()


class End(NamedTuple):
    time: float
    node: int


class Job:
    def __init__(self, folders: list[Path]):
        self.machines = [Machine(folder) for folder in folders]
        self.machine_of = {event["node"]: machine for machine in self.machines for event in machine.events}
        self.events = sorted((event for machine in self.machines for event in machine.events), key=lambda event: event["time"])

    def marks(self, kind: str, **fields: object) -> list[Line]:
        return [mark for machine in self.machines for mark in machine.marks if mark["kind"] == kind and fields.items() <= mark.items()]

    def ends_of(self, phase: str, episode: Episode) -> list[End]:
        """When each node last ended that phase, in order."""
        first, last = (bisect_left(self.events, moment, key=lambda event: event["time"])
                       for moment in (episode.start - CLOCK_ERROR * (len(self.machines) > 1), episode.end + CLOCK_ERROR))
        ends = {event["node"]: event["time"] for event in self.events[first:last] if phase == event["name" if event["event"] == "phase" else "event"]}
        return sorted(End(time, node) for node, time in ends.items())

    def launch(self, job: str, title: str, phases: tuple[str, ...] = ()) -> Episode:
        """From the last machine's launch to the first step."""
        return Episode(title, max(mark["time"] for mark in self.marks("launch", job=job)), min(mark["time"] for mark in self.marks("running", job=job)), phases)

    def use_between(self, start: float, end: float) -> str:
        return describe_use([machine.use_between(start, max(start, end)) for machine in self.machines])


def spread(ends: list[End], start: float) -> list[float]:
    """Seconds until half of the nodes, 90% and the last."""
    return [ends[int(share * (len(ends) - 1))].time - start for share in (0.5, 0.9, 1)]


def find_episodes(job: Job) -> Iterator[Episode]:
    first_fault = None
    for event in job.events:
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
    shares = [total["user"] + total["kernel"], total["agent"], total.get("tracer", 0), total["disk_wait"], total["idle"], total["stolen"]]
    rates = [median(use[name] / (use["time"] or 1) for use in uses) / 1e6 for name in ("sent", "disk")]
    return " | ".join([*(f"{100 * share / cores:.0f}" for share in shares), *(f"{rate:.0f}" for rate in rates)])


def print_phases(job: Job, episodes: list[Episode]) -> None:
    print(f"| Phase | Half done, s | 90% | The last | {USE_TITLES} | The last node, and the same for its machine |\n|---|" + "--:|" * 11 + "---|")
    for episode in episodes:
        start = episode.start
        print(f"| **{episode.title}** | | | {episode.end - episode.start:.2f} |" + " |" * 9)
        for phase in episode.phases:
            if ends := job.ends_of(phase, episode):
                half, most, last = spread(ends, start)
                laggard = describe_use([job.machine_of[ends[-1].node].use_between(start, start + last)]).replace(" | ", ", ")
                print(f"| {phase} | {half:.2f} | {most:.2f} | {last:.2f} | {job.use_between(start, start + most)} | {ends[-1].node}: {laggard} |")
                start = max(start, start + last)


class Row(NamedTuple):
    episode: Episode
    floor: float
    nodes: list[float]  # As `spread` gives it. For outputs it is of the ranks.
    seconds: float


def story_rows(job: Job, port_mb_s: float | None) -> Iterator[Row]:
    """A restore's floor includes the start of an unprotected job with next to no memory, since it needs new processes and links too."""
    def row(episode: Episode, floor: float, phase: str) -> Row:
        return Row(episode, floor, spread(job.ends_of(phase, episode) or [End(episode.end, 0)], episode.start), episode.end - episode.start)

    def outputs(title: str, name: str, first: bool) -> Iterator[Row]:
        own, plain = ([mark for mark in job.marks("output", job=each) if (mark["number"] == 0) == first] for each in (name, "plain"))
        for mark in own:
            episode = Episode(title, mark["time"] - mark["seconds"][-1], mark["time"])
            # An output that a checkpoint or a fault has held up says nothing of its own cost.
            if first or not any(other["began"] < episode.end and episode.start < other["time"] for other in job.marks("episode")):
                yield Row(episode, median(each["seconds"][-1] for each in plain), mark["seconds"], mark["seconds"][-1])

    floors, plain, bare = job.marks("floors")[0], job.launch("plain", ""), job.launch("bare", "")
    copy, start = floors["copy"], bare.end - bare.start
    saved = next(event for event in reversed(job.events) if event.get("state") == "saved")
    send = saved["node_bytes"] / port_mb_s / 1e6 if port_mb_s else floors["send"] * saved["node_bytes"] / saved["node_memory_bytes"]
    yield row(job.launch("start", "The start", START), plain.end - plain.start, "start")
    yield from outputs(f"The first {floors['outputs']} outputs", "start", first=True)
    yield from outputs("An output", "resume", first=False)
    for mark in job.marks("episode"):
        title, event, end = mark["title"], mark["event"], mark["event"]["time_ns"] / 1e9
        if event["state"] == "saved":
            parked, pause = event["parked_ns"] / 1e9, event["microseconds"] / 1e6
            waits_for_send = pause > 0.9 * (end - parked)
            yield row(Episode(f"{title}: the pause", parked, parked + pause), copy + send * waits_for_send, "saved")
            yield row(Episode(f"{title}: until confirmed", parked, end, CHECKPOINT), copy + send, "encoded")
        elif title == "A node's loss":
            one_node = send if port_mb_s else send / len(job.machine_of)
            yield row(Episode(title, job.marks("loss")[0]["time"], end, ROLLBACK), start + copy + one_node, "restored")
        else:
            yield row(Episode(title, mark["began"], end, ROLLBACK), start + copy, "restored")
    yield row(job.launch("resume", "The resume", RESUME), start + copy, "restored")


def print_story(job: Job, port_mb_s: float | None) -> None:
    """Of a thing that was done several times, the median one is taken apart."""
    rows_by_title: dict[str, list[Row]] = defaultdict(list)
    for row in story_rows(job, port_mb_s):
        rows_by_title[row.episode.title].append(row)
    print(f"| | Took, s | The worst | Floor | Ratio | Half done | 90% | The last | {USE_TITLES} | Largest agent, MiB | Tracer |\n|---|" + "--:|" * 17)
    episodes = []
    for title, rows in rows_by_title.items():
        episode, floor, nodes, seconds = sorted(rows, key=lambda row: row.seconds)[len(rows) // 2]
        peaks = (max(machine.peak(name, episode.start, episode.end) for machine in job.machines) for name in ("agent_memory", "tracer_memory"))
        times = " | ".join(f"{each:.3f}" for each in (seconds, max(row.seconds for row in rows), floor))
        print(f"| {title} | {times} | {seconds / floor:.1f} | {' | '.join(f'{each:.3f}' for each in nodes)} | "
              f"{job.use_between(episode.start, episode.end)} | {' | '.join(f'{peak / 2**20:.0f}' for peak in peaks)} |")
        episodes += [episode] * bool(episode.phases)
    print()
    print_phases(job, episodes)
    resumed = job.launch("resume", "").start
    counters = [event for event in job.events if event["event"] == "counters" and event["time"] > resumed]
    for name in ("datagrams_sent", "bytes_sent"):
        counts = [event[name] for event in counters]
        print(f"\nIn the resumed job, `{name}` was {median(counts):,.0f} for the median agent, and at most {max(counts):,}.", end="")
    print()


def print_tables(folders: list[Path], port_mb_s: float | None = None) -> None:
    job = Job(folders)
    if job.marks("floors"):
        print_story(job, port_mb_s)
    else:
        print_phases(job, list(find_episodes(job)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--port-mb-s", type=float, help="what plain_tcp.py has found between the machines; by default a send is over the loopback")
    options = parser.parse_args()
    print_tables(options.folders, options.port_mb_s)


if __name__ == "__main__":
    main()
