"""One job under a series of gray failures that are drawn from a seed, and the check of its records."""

import os
import random
import time
import re
from collections import Counter
from dataclasses import dataclass

from checker import Record, describe, violations
from cluster import Command

from .cluster import HOME, GrayCluster, TrialOver
from .faults import FAULTS
from .file_server import FileServer
from .host_faults import ENDED_BY_CHANGED_PROGRAM
from .injector import Injector
from .loads import Load
from .network import GrayNetwork
from .network_faults import ENDED_BY_OUTAGE, OUTAGE_TIMEOUT
from .program import Program

SIZES = {2: 3, 3: 5, 4: 6, 5: 8, 6: 8, 7: 8, 8: 8, 9: 6, 12: 4, 16: 2, 24: 0.5, 32: 0.5}  # Nodes, and how often.
DEFAULT_PAUSE_TOLERANCE, SCALED_PAUSE_TOLERANCE = 3, 1
ERR_LOST, ERR_SYSTEM, ERR_GAVE_UP = -3, -6, -7  # Of tocsin/recovery.h.


@dataclass
class Settings:
    faults: int = 8  # At most: a job also ends when it has run out of nodes.
    kinds: tuple = tuple(FAULTS)
    nodes: int = None
    default_timeouts: bool = False
    round_ms: int = 200


@dataclass
class TrialResult:
    faults: Counter
    totals: Counter
    violations: dict  # Sentences, by fault and check.
    eviction_seconds: dict
    memory_peaks: dict

    def describe(self, most=4):
        return describe({f"{check} [{fault}]": found for (fault, check), found in self.violations.items()}, most)


def choose_fault(injector, faults, is_last):
    if injector.unusable and len(set(injector.cluster.live) - injector.unusable) < 4:
        return None  # The next fault might take the last node that can run ranks.
    possible = [fault for fault in faults if fault.is_possible(injector)]
    preferred = [fault for fault in possible if fault.is_last == is_last] or possible
    return injector.rng.choices(preferred, [fault.weight for fault in preferred])[0] if preferred else None


def require_waits_to_end(injector):
    """An entry that stayed in the status for good would excuse every later silent wait."""
    cluster, deadline, remaining = injector.cluster, time.time() + 15, {}

    def is_over():
        remaining.clear()
        if not cluster.has_ended():
            remaining.update({node: waits for node in list(cluster.live)
                              if (waits := cluster.status(node).get("waits", "no answer"))})
        return not remaining or time.time() > deadline

    cluster.wait_until(is_over, "the waits to end")
    if not cluster.has_ended():
        injector.totals["ends of waits checked"] += 1
        if remaining:
            cluster.report("waits leave the status", str(remaining))


def run_faults(injector, faults, count):
    cluster = injector.cluster
    for number in range(1, count + 1):
        is_last = number == count or len(cluster.live) == 1
        if cluster.may_end or not (fault := choose_fault(injector, faults, is_last)):
            return
        waits_before = len(cluster.waits.events)
        injector.inject(fault)
        if len(cluster.waits.events) > waits_before and not cluster.may_end and not cluster.was_stopped:
            require_waits_to_end(injector)
        if is_last:
            return


def finish(cluster):
    """Returns whether the job ran to its end, as opposed to one that a fault was allowed to end."""
    is_complete = cluster.was_stopped or not cluster.has_ended()
    cluster.stop()
    cluster.wait_until(cluster.has_ended, "the job to end")
    for server in cluster.file_servers.values():
        server.stop()
    cluster.job.wait()
    cluster.check_exclusions()
    statuses = {node: cluster.launchers[node].returncode for node in cluster.live}
    if is_complete and set(statuses.values()) != {0}:
        cluster.report("true status", f"the job succeeded, but its nodes exited with {statuses}")
    return is_complete


@dataclass
class Plan:
    """What is drawn before the job starts."""

    faults: list
    nodes: int
    ranks: int
    mtu: int
    served: str  # What is on a file server: "nothing", "checkpoints" or "home".
    pause_tolerance: int
    flags: list
    arguments: list
    load: Load = None


def draw_load_plan(rng, seed, settings):
    """A hostile load has a job of its own, with many ranks and no other fault."""
    fault = FAULTS[rng.choice(settings.kinds)]
    nodes = settings.nodes or rng.choice([4, 6, 8, 8])
    load = fault.load(rng, nodes)
    tolerance = DEFAULT_PAUSE_TOLERANCE if settings.default_timeouts else SCALED_PAUSE_TOLERANCE
    arguments = ["--seed", seed, "--blocks", 61, "--largest", 1 << 12, "--checkpoint-every", 1,
                 "--round-ms", settings.round_ms, *load.arguments]
    return Plan([fault], nodes, load.ranks, 1500, "nothing", tolerance, ["--pause-tolerance", f"{tolerance}s"],
                arguments, load)


def draw_plan(rng, seed, settings):
    chosen = [FAULTS[kind] for kind in settings.kinds if not FAULTS[kind].load]
    if not chosen:
        return draw_load_plan(rng, seed, settings)
    outages = [fault for fault in chosen if fault.outlasts_timeout]
    is_outage = outages == chosen or (outages and not settings.default_timeouts and rng.random() < 0.05)
    faults = [rng.choice(outages)] if is_outage else [fault for fault in chosen if fault not in outages]
    sizes = [size for size in SIZES if size >= min(fault.fewest_nodes for fault in faults)]
    nodes = settings.nodes or rng.choices(sizes, [SIZES[size] for size in sizes])[0]

    # A job that is run for one kind of fault has what that needs.
    only = faults[0].name if len(faults) == 1 else ""
    spares = max(0, min(nodes - 2, rng.choice([1, 2] if "spare" in only else [0, 0, 1, 2])))
    served = {"disk": ["checkpoints", "home"], "home": ["home"], "program": ["nothing", "checkpoints"]}.get(
        only.partition(":")[0], ["nothing", "nothing", "checkpoints", "checkpoints", "home"])
    served = "nothing" if FileServer.unavailable() else rng.choice(served)

    tolerance = DEFAULT_PAUSE_TOLERANCE if settings.default_timeouts else SCALED_PAUSE_TOLERANCE
    flags = ["--spare-nodes", spares, *rng.choice([[], [], ["--overlay-degree", 4]]),
             *([] if settings.default_timeouts else ["--pause-tolerance", f"{tolerance}s", "--stall-timeout", "10s"]),
             *(["--outage-timeout", f"{OUTAGE_TIMEOUT}s"] if is_outage else ["--max-restarts", 99])]
    arguments = ["--seed", seed, "--blocks", 61, "--die-every", 60, "--largest", 1 << 18, "--float-sums",
                 "--checkpoint-every", rng.choice([1, 2, 4]), "--round-ms", settings.round_ms,
                 *([] if served == "nothing" else ["--checkpoint-dir", "checkpoints"]),
                 *(["--default-revokes"] if seed % 2 else [])]
    return Plan(faults, nodes, max(nodes, rng.randint(6, 14)), rng.choice([1500, 9000]), served, tolerance,
                flags, arguments)


def is_excused(error, totals):
    """Where a promise allows the job to end, the documented error for that cause is no violation."""
    if totals[ENDED_BY_CHANGED_PROGRAM]:  # No replacement can be started.
        return error.endswith(f"tocsin_recover gave up with {ERR_SYSTEM}")
    if totals[ENDED_BY_OUTAGE]:  # Departing nodes take replicas and room for replacements with them.
        return bool(re.search(rf"restore\(\) .* gave {ERR_LOST} |"
                              f"tocsin_recover gave up with ({ERR_LOST}|{ERR_SYSTEM}|{ERR_GAVE_UP})$", error))
    return False


def check_records(injector, is_complete):
    cluster = injector.cluster
    record = Record(cluster.records, cluster.harmed)
    found = violations(record)
    if not is_complete:  # Its processes had no chance to end.
        found.pop("only the harmed die", None)
        waiting = found.pop("no hang", [])
        cluster.violations.get((cluster.fault, "no hang"), []).extend(waiting)
    if errors := [error for error in found.pop("no other error", []) if not is_excused(error, injector.totals)]:
        found["no other error"] = errors
    # The records have no timestamps, so with several faults a violation cannot be attributed to one.
    culprit = next(iter(injector.faults)) if len(injector.faults) == 1 else "several"
    for check, sentences in found.items():
        cluster.violations.setdefault((culprit, check), []).extend(sentences)
    return Counter(record.summary())


def run_gray_trial(folder, seed, settings):
    rng = random.Random(seed)
    plan = draw_plan(rng, seed, settings)
    is_complete = False
    with GrayNetwork(plan.nodes) as network:
        network.set_mtu(plan.mtu)
        program = Program(folder / HOME / "program")
        command = Command(plan.flags, plan.arguments, sorted(os.sched_getaffinity(0)), program.executable)
        cluster = GrayCluster(folder, plan.nodes, network, command)
        injector = Injector(cluster, program, rng, plan.pause_tolerance, plan.mtu, plan.load)
        if plan.load:
            network.use_congestion_control(plan.load.congestion_control)
            cluster.memory.for_load = plan.load.memory
        injector.note(f"start {plan.nodes} nodes, {plan.ranks} ranks, MTU {plan.mtu}, served: {plan.served}",
                      *plan.flags, *plan.arguments)
        try:
            if plan.served == "checkpoints":
                cluster.serve_checkpoints()
            elif plan.served == "home":
                cluster.serve_home(program)
            cluster.start(plan.ranks)
            cluster.wait_for_checkpoint()
            cluster.watch_memory()
            run_faults(injector, plan.faults, 1 if plan.load else settings.faults)
            is_complete = finish(cluster)
        except TrialOver:
            pass
        except AssertionError as error:
            cluster.report("seen from outside", str(error))
        finally:
            injector.note("close")
            cluster.job.close()
    totals = check_records(injector, is_complete)
    return TrialResult(injector.faults, injector.totals + totals, cluster.violations, injector.eviction_seconds,
                       cluster.memory.peaks)
