"""Each check yields a sentence for each violation. All nodes are on one machine, so their clocks agree."""

import itertools
import math


def same_steps(steps, reference, field):
    """Each time that a rank takes a step, it sees what it would see without faults."""
    expected = {(step.rank, step.number): getattr(step, field) for step in reference}
    for step in sorted(steps, key=lambda step: step.began_ns):
        if expected.get((step.rank, step.number), getattr(step, field)) != getattr(step, field):
            yield f"rank {step.rank} saw other {field} in step {step.number}, begun at {step.began_ns}"


def no_step_skipped(steps, reference):
    taken = {(step.rank, step.number) for step in steps}
    for step in reference:
        if (step.rank, step.number) not in taken:
            yield f"rank {step.rank} never took step {step.number}"


def same_files(files, reference):
    for name in sorted(files.keys() | reference.keys()):
        if files.get(name) != reference.get(name):
            yield f"{name} " + ("is missing" if name not in files else "differs" if name in reference else "is extra")


def only_the_harmed_die(runs, harmed_pids, harmed_nodes):
    for run, events in enumerate(runs):
        for event in events:
            if (event["event"] == "death" and event["pid"] not in harmed_pids
                    and event["time_ns"] < harmed_nodes.get((run, event["node"]), math.inf)):
                yield f"no fault explains {event}"


def newest_version(runs):
    """A rollback goes to the newest confirmed version, and a new run to the newest that is on disk."""
    on_disk = 0
    for events in runs:
        confirmed = on_disk
        for event in events:
            if event.get("state") == "saved":
                confirmed = max(confirmed, event["version"])
            elif event.get("state") == "on_disk":
                on_disk = max(on_disk, event["version"])
            elif (event["event"] == "rollback" or event.get("state") == "restored") and event["version"] < confirmed:
                yield f"version {confirmed} was confirmed before {event}"


def confirmed_steps_stay(steps, runs):
    """The same, by the ranks' own account: no step that a confirmed checkpoint holds is taken again in that run.

    A checkpoint holds at least what its generation had done when the one before it was confirmed.
    """
    ends = [events[0]["time_ns"] for events in runs[1:] if events] + [math.inf]
    for events, end in zip(filter(None, runs), ends):
        since, marks = events[0]["time_ns"], [e for e in events if e["event"] == "rollback" or e.get("state") == "saved"]
        for before, event in itertools.pairwise(marks):
            if before["event"] == "rollback":
                since = before["time_ns"]
            elif event["event"] != "rollback":
                held = max((step.number for step in steps if since < step.began_ns < before["time_ns"]), default=0) - 1
                again = [step for step in steps if step.number < held and event["time_ns"] < step.began_ns < end]
                if again:
                    yield f"version {event['version']} held step {held - 1}, but then came {again[0]}"
