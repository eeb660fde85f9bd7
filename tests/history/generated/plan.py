"""What a seed stands for: a job's layout, its kinds of call, and what happens to it at which gate."""

import random
from dataclasses import dataclass, field

# Each seed has about half of these. See client/author.py.
FEATURES = ["local", "common names", "attributes", "symlinks", "links", "rarities", "commands", "folders", "descriptors",
            "mappings", "ignored", "scratch"]
DEPARTURES = ("lose", "cut_off", "drain")


@dataclass
class Scenario:
    seed: int
    hosts: int
    spares: int
    ranks: int
    gates: int
    is_durable: bool  # Whether it has a --checkpoint-dir.
    features: list
    actions: list = field(default_factory=list)  # Each is the name of a method of Run, and its arguments.
    script: list = None  # Of [step, rank, call]. The first unprotected run writes it.

    def is_possible(self):
        """Whether only hosts that are in the job leave it, two always stay, and only absent ones join."""
        live = set(range(self.hosts))
        for name, *arguments in self.actions:
            if name in ("stop", "power_cut"):
                live = set(range(self.hosts))
            elif name in ("join", "cut_join") and arguments[0] in live:
                return False
            elif name in DEPARTURES and (arguments[0] not in live or len(live) < 3):
                return False
            elif name in ("join", *DEPARTURES):
                live ^= {arguments[0]}
        return True


def draw_scenario(seed, on_nfs=False, is_racing=False):
    """Unless `is_racing`, faults and checkpoints come only while all ranks wait at a gate."""
    draw = random.Random(seed)
    hosts = 3 if on_nfs else draw.choice([1, 3, 3, 4, 4, 4])
    spares = draw.randint(0, min(2, hosts - 1))
    # One client's cache may hide another's new names for a while, with or without Tocsin.
    features = [name for name in FEATURES if draw.random() < (0.75 if name == "local" else 0.5)
                and not (on_nfs and name == "common names")]
    scenario = Scenario(seed, hosts, spares, ranks=hosts - spares + draw.randint(0, 1), gates=6 if on_nfs else 10,
                        is_durable=draw.random() < 0.5, features=features)
    scenario.actions = [list(action) for action in Planner(scenario, draw, on_nfs, is_racing).actions()]
    return scenario


class Planner:
    """Draws only faults that the job is promised to survive."""

    def __init__(self, scenario, draw, on_nfs, is_racing):
        self._scenario, self._draw, self._on_nfs, self._is_racing = scenario, draw, on_nfs, is_racing
        self._live, self._small = set(range(scenario.hosts)), set()
        self._gate = self._farthest = 0
        self._saved = None  # The gate of the last checkpoint.

    def actions(self):
        draw = self._draw
        yield "go", 0
        while self._gate < self._scenario.gates - 1:
            if draw.random() < 0.4:
                yield self._checkpoint()
            self._gate = min(self._gate + draw.choice([1, 1, 2, 3]), self._scenario.gates - 1)
            is_first_visit, self._farthest = self._gate > self._farthest, max(self._gate, self._farthest)
            if self._is_racing and draw.random() < 0.5:
                yield "race", self._gate, round(0.1 * draw.random() ** 2, 3)
                yield self._checkpoint() if draw.random() < 0.4 else self._fault()
                is_first_visit = False
            yield "go", self._gate
            if is_first_visit and draw.random() < 0.4:
                yield from self._edit()
            if draw.random() < 0.6:
                yield self._fault()

    def _checkpoint(self):
        self._saved = self._gate
        return ("checkpoint",)

    def _edit(self):
        """Somebody else's changes that no rollback may undo, and that end no job."""
        gate = self._gate
        edits = [f"echo {gate} >notes{gate}", f"echo {gate} >results{gate}/plot",
                 f"echo {gate} >new; mv new input{gate + 1}"]
        if not self._scenario.is_durable:  # A resume refuses an output that has changed.
            edits += [f"echo {gate} | dd of=table bs=1 seek={4 * gate} conv=notrunc status=none", f"echo {gate} >>log"]
        edit = self._draw.choice(edits)
        if edit.endswith(">>log"):  # A rollback could not cut the job's earlier lines from under this one.
            yield self._checkpoint()
        yield "edit", edit

    def _disk(self, *others):
        """Before the first checkpoint, the ranks start afresh, and rightly fail without room or $TMPDIR."""
        if self._scenario.hosts == 1:  # Its files are not carried.
            return "intact"
        return self._draw.choice(["intact", "intact", "emptied", *(["bare", *others] if self._saved is not None else [])])

    def _fault(self):
        draw, hosts = self._draw, range(self._scenario.hosts)
        absent, can_lose = sorted(set(hosts) - self._live), len(self._live) >= 3
        can_resume = self._scenario.is_durable and self._saved is not None
        may_fall_silent = "links" not in self._scenario.features  # A file with hard links cannot be fenced.
        weights = {
            "kill": 3,
            "lose": 3 * (can_lose and (may_fall_silent or not self._on_nfs)),
            "cut_off": 0.5 * (can_lose and may_fall_silent and not self._on_nfs),
            "drain": 2 * (can_lose and not self._small),  # It may be refused for a small disk.
            "join": 6 * bool(absent),
            "cut_join": 1 * bool(absent),
            "stop": 1.5 * can_resume,
            "power_cut": 1.5 * can_resume,
        }
        (kind,) = draw.choices(list(weights), list(weights.values()))
        if kind == "kill":
            arguments = [draw.randrange(self._scenario.ranks)]
        elif kind in DEPARTURES:
            arguments = [draw.choice(sorted(self._live))]
            self._live, self._small = self._live - set(arguments), self._small - set(arguments)
        elif kind == "cut_join":
            arguments = [draw.choice(absent), self._disk()]
        elif kind == "join":
            arguments = host, disk = draw.choice(absent), self._disk(*([] if self._small or self._on_nfs else ["small"]))
            self._live.add(host)
            self._small |= {host} if disk == "small" else set()
        else:
            arguments = [draw.choice([list(hosts), draw.sample(hosts, len(hosts))]), [self._disk() for _ in hosts]]
            self._live, self._small = set(hosts), set()
        if kind == "stop":
            self._saved = self._gate
        elif kind in ("kill", "lose", "cut_off", "power_cut") and draw.random() < 0.4:
            self._gate = self._saved or 0  # The next checkpoint or fault falls in work that is being redone.
        return kind, *arguments
