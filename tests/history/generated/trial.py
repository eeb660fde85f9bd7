"""Runs a scenario unprotected, protected, and protected under faults, and compares the three."""

import contextlib
import json
import shutil
import tempfile
from collections import Counter
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

from .hosts import Hosts, NfsHosts
from .plan import Scenario
from .run import Run

# The actions of the two runs that have no faults.
HARMLESS_ACTIONS = {"unprotected": ("go", "edit"), "protected": ("go", "edit", "race", "checkpoint")}


@dataclass
class Result:
    scenario: Scenario
    folder: Path  # It is kept only if there is a difference.
    difference: str = ""  # Its first line says of which kind.
    counts: Counter = field(default_factory=Counter)

    def describe(self):
        return f"seed {self.scenario.seed}, see {self.folder}: {self.difference}"


def run_generated_trial(scenario, new_hosts=Hosts, ways=("protected", "faults")):
    result = Result(scenario, Path(tempfile.mkdtemp(prefix=f"tocsin-generated-{scenario.seed}-")).resolve())
    result.folder.chmod(0o755)
    with new_hosts(result.folder, scenario.hosts) as hosts:
        hosts.start()
        records, tree, failure = _run(scenario, hosts, "unprotected", Counter())
        result.difference = failure and f"unprotected: {failure}"
        result.scenario = replace(scenario, script=[[step, rank, call] for step, rank, _, call, _ in records])
        for way in [] if failure else ways:
            their_records, their_tree, failure = _run(result.scenario, hosts, way, result.counts)
            result.counts["calls"] += len(their_records)
            difference = _compare_calls(records, their_records)
            if not difference and _is_excused(scenario, hosts, failure):
                result.counts["no verdict"] += 1
            elif difference := difference or failure or _compare_ends(records, their_records, tree, their_tree):
                result.difference = f"{way}: {difference}"
                break
    if result.difference:
        (result.folder / "scenario.json").write_text(json.dumps(asdict(result.scenario)))
    else:
        shutil.rmtree(result.folder)
    return result


def _run(scenario, hosts, way, counts):
    """Returns the records in the script's order, the final tree, and why the run failed, if it did."""
    run = Run(scenario, hosts, way, is_protected=way != "unprotected")
    tree, failure, stage = None, "", "the start"
    with contextlib.closing(run.job):
        try:
            run.begin()
            for number, (name, *arguments) in enumerate(scenario.actions):
                stage = f"action {number}, {name} {arguments}"
                if way == "faults" or name in HARMLESS_ACTIONS[way]:
                    getattr(run, name)(*arguments)
                    counts[name] += 1
            stage = "the end"
            tree = run.finish()
        except AssertionError as error:
            failure = f"{error}\nat {stage}\n{run.last_messages()}"
    return sorted(run.records(), key=lambda record: record[:3]), tree, failure


def _is_excused(scenario, hosts, failure):
    """Between gates, a checkpoint may meet a rank before `Author._let_go`, and a host may be lost inside a call to a file server."""
    excuses = ["have the program leave it first", "have the program keep the file open"]
    excuses += ["lost in the midst of"] if isinstance(hosts, NfsHosts) else []
    return any(name == "race" for name, *_ in scenario.actions) and any(excuse in failure for excuse in excuses)


def _contrast(wanted, found):
    if isinstance(wanted, dict) and isinstance(found, dict):
        paths = [path for path in sorted({*wanted, *found}) if wanted.get(path) != found.get(path)]
        return "\n".join(f"{path}: {_contrast(wanted.get(path), found.get(path))}" for path in paths[:8])
    return f"[{found}] instead of [{wanted}]"


def _compare_calls(wanted, found):
    """A call that a rollback repeats must give the same result each time."""
    results = {tuple(place): result for *place, _, result in wanted}
    for step, rank, index, call, result in found:
        if result != results[step, rank, index]:
            return f"a call's result differs\nstep {step}, rank {rank}, {call}\n{_contrast(results[step, rank, index], result)}"
    return ""


def _compare_ends(records, their_records, tree, their_tree):
    if missing := {tuple(record[:3]) for record in records} - {tuple(record[:3]) for record in their_records}:
        return f"calls are missing from the output\n{sorted(missing)[:8]}"
    return "" if tree == their_tree else f"the final trees differ\n{_contrast(tree, their_tree)}"


def reduce_scenario(result, new_hosts=Hosts):
    """Drops actions and calls for as long as the same kind of difference shows. Yields each smaller result."""
    kind = result.difference.partition("\n")[0]
    for part in ("actions", "script", "actions"):
        size = len(getattr(result.scenario, part))
        while size > 1:
            size = (size + 1) // 2
            for start in reversed(range(0, len(getattr(result.scenario, part)), size)):
                items = getattr(result.scenario, part)
                smaller = replace(result.scenario, **{part: items[:start] + items[start + size:]})
                if not smaller.is_possible():
                    continue
                tried = run_generated_trial(smaller, new_hosts, ways=[kind.partition(":")[0]])
                if tried.difference.partition("\n")[0] == kind:
                    result, tried = tried, result
                    yield result
                shutil.rmtree(tried.folder, ignore_errors=True)
