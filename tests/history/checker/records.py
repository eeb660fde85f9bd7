"""Reads the histories of all processes, and joins them by communicator.

A history has one line for each thing that its process was about to do, or had just learned:

    process RUN NODE PID          era NUMBER RANK SIZE          round
    send SLOT TO TAG SIZE VALUE   receive SLOT FROM TAG         (numbered in each round; -1 is any)
    done NUMBER OUTCOME           got NUMBER FROM TAG SIZE VALUE
    CALL SLOT ARGUMENTS...        = OUTCOME RESULTS...          (collectives, agreements, checkpoints)
    omitted RANK                  group SLOT RANK SIZE          (how a creation succeeds)
    revoke SLOT                   free SLOT IS_REVOKED          dead SLOT RANK
    confirmed MEMORY DISK         touched                       doomed
    mpi_error_uniform SLOT        mpi_error_range SLOT          (set to coll, and to group)
    recover                       finalize CODE                 end
    build_ids PROGRAM LIBRARIES                                 (digests of what it has loaded)
    default_revokes                                             (an era's groups are revoked with it, and by a death)
    raised                                                      (it waits to lose real-time priority)

`touched` means that a buffer was written after its call failed, and `doomed` that the process is about
to kill itself.
"""

import tarfile
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import zip_longest
from pathlib import Path

SUCCESS, PEER_FAILED, REVOKED, CANCELLED = range(4)
ANY = GARBLED = NO_VERSION = -1
CREATIONS = {"dup", "idup", "shrink", "split", "create", "create_group"}
NOTES = {"revoke", "free", "dead", "confirmed", "mpi_error_uniform", "mpi_error_range"}
CHECKPOINT_CALLS = {"restore", "checkpoint", "wait"}
ERAS_PER_ATTEMPT = 100_000  # See client/main.cpp.


@dataclass(slots=True, eq=False)
class Call:
    member: "Member"
    name: str
    arguments: tuple
    round: int
    began: int  # A line number, like `ended`.
    ended: int = None
    outcome: int = None
    results: tuple = ()

    def __str__(self):
        ending = "never returned" if self.outcome is None else f"gave {self.outcome} {self.results}"
        return (f"{self.member.process.name}:{self.began}: {self.name}{self.arguments} by rank "
                f"{self.member.rank} of {self.member.group} in round {self.round} {ending}")


class Group:
    def __init__(self, era, creation):
        self.era, self.creation = era, creation  # The round and the color; empty for the era's own group.
        self.members = []
        self.made_by = None  # One of CREATIONS.

    def __str__(self):
        return f"era {self.era}" + (" group {}.{}".format(*self.creation) if self.creation else "")

    @property
    def size(self):
        return self.members[0].size

    def join(self):
        self.by_rank = {member.rank: member for member in self.members}

    def collectives(self):
        """Yields the matching calls of each collective, by rank."""
        for calls in zip_longest(*(member.collectives for member in self.members)):
            yield {call.member.rank: call for call in calls if call}


@dataclass(slots=True, eq=False)
class Member:
    """A process as a member of one group. Its lists are in the order in which calls began."""

    process: "Process"
    group: Group
    rank: int
    size: int
    sends: list = field(default_factory=list)
    receives: list = field(default_factory=list)
    collectives: list = field(default_factory=list)
    last_round: int = -1  # For an era's own group: the last round that the process began.
    notes: list = field(default_factory=list)  # Local calls, and those of tocsin/recovery.h.

    def calls(self):
        return (*self.sends, *self.receives, *self.collectives, *self.notes)

    def noted(self, name):
        return [call for call in self.notes if call.name == name]


class Process:
    def __init__(self, name, text, groups):
        self.name = name
        self.run = self.node = self.pid = self.build_ids = self.final_code = None
        self.era = -1  # The last era that it took part in.
        self.has_default_revokes = self.killed_itself = self.ended = False
        self.touched, self.memberships = [], []
        lines = text.split("\n")[:-1]
        self.length, self.last_line = len(lines), lines[-1] if lines else ""
        self._read(lines, groups)

    def __str__(self):
        return f"{self.name} (node {self.node}, pid {self.pid})"

    def outlived(self, era):
        return self.era > era or self.final_code is not None

    def _read(self, lines, groups):
        slots, transfers, omitted, call, round_number = {}, [], [], None, -1

        def join_group(slot, creation, rank, size):
            key = (self.era, creation)
            group = groups.get(key) or groups.setdefault(key, Group(*key))
            slots[slot] = Member(self, group, rank, size)
            group.members.append(slots[slot])
            self.memberships.append(slots[slot])

        for number, line in enumerate(lines, 1):
            word, *fields = line.split()
            first, *rest = map(int, fields or [0])
            rest = tuple(rest)
            if word in ("send", "receive"):
                member = slots[first]
                transfers.append(Call(member, word, rest, round_number, number))
                (member.sends if word == "send" else member.receives).append(transfers[-1])
            elif word in ("got", "done"):
                transfer = transfers[first]
                transfer.ended = number
                transfer.outcome, transfer.results = (SUCCESS, rest) if word == "got" else (rest[0], ())
            elif word == "=":
                call.ended, call.outcome, call.results = number, first, rest
            elif word == "round":
                transfers, round_number = [], round_number + 1
                slots[0].last_round = round_number
            elif word == "omitted":
                omitted.append(first)
            elif word == "group":
                call.ended, call.outcome, call.results = number, SUCCESS, (*rest, tuple(omitted))
                omitted = []
                join_group(first, (round_number, call.arguments[0]), *rest)
                slots[first].group.made_by = call.name
            elif word in NOTES:
                member, values = (slots[0], (first, *rest)) if word == "confirmed" else (slots[first], rest)
                outcome = REVOKED if word == "free" and rest[0] else SUCCESS
                member.notes.append(Call(member, word, values, round_number, number, number, outcome))
            elif word == "era":
                self.era, round_number = first, -1
                join_group(0, (), *rest)
            elif word == "process":
                self.run, self.node, self.pid = first, *rest
            elif word == "build_ids":
                self.build_ids = (first, *rest)
            elif word == "default_revokes":
                self.has_default_revokes = True
            elif word == "touched":
                self.touched.append(number)
            elif word == "doomed":
                self.killed_itself = True
            elif word == "finalize":
                self.final_code = first
            elif word == "end":
                self.ended = True
            elif word not in ("recover", "raised"):
                member = slots[first]
                call = Call(member, word, rest, round_number, number)
                (member.notes if word in CHECKPOINT_CALLS else member.collectives).append(call)


def histories(folder):
    """From files at any depth, and from inside tar archives."""
    for path in sorted(Path(folder).rglob("*")):
        if path.suffix == ".history":
            yield path.name, path.read_text()
        elif ".tar" in path.suffixes:
            with tarfile.open(path) as archive:
                for member in archive:
                    if member.name.endswith(".history"):
                        yield Path(member.name).name, archive.extractfile(member).read().decode()


class Record:
    """`harmed` says whether a fault may have ended a process; None if the faults are not known.

    If `partial`, the histories of the dead may be missing or cut short, as on a destroyed machine.
    """

    def __init__(self, folder, harmed=None, partial=False):
        self.harmed, self.partial = harmed, partial
        groups = {}
        self.processes = [Process(name, text, groups) for name, text in histories(folder) if text]
        self.groups = [groups[key] for key in sorted(groups)]
        self.eras = {group.era: group for group in self.groups if not group.creation}
        for group in self.groups:
            group.join()

    def may_be_unrecorded(self, group, rank):
        """Whether this member may have done things that the record does not show."""
        member = group.by_rank.get(rank)
        return self.partial and not (member and member.process.outlived(group.era))

    def calls(self):
        return (call for process in self.processes for member in process.memberships for call in member.calls())

    def summary(self):
        counts = defaultdict(int, processes=len(self.processes), eras=len(self.eras),
                             groups=len(self.groups))
        for call in self.calls():
            counts["calls"] += 1
            counts["failed calls"] += call.outcome not in (SUCCESS, None)
            if call.name in ("agree", "revoke", "restore"):
                counts[call.name + "s"] += 1
            elif call.name == "receive" and call.outcome == SUCCESS:
                counts["messages"] += 1
                counts["bytes"] += call.results[2]
        return dict(counts)
