"""Promise 15: only faulty nodes are evicted, and no more of them than the fault explains."""

import math
import time
from collections import defaultdict
from dataclasses import dataclass


@dataclass
class Allowance:
    """A fault may cause up to `count` of `nodes` to be evicted, until some time after it has ended."""

    nodes: set
    count: int
    began_ns: int
    expires: float = math.inf


class Evictions:
    def __init__(self, report):
        self._report = report
        self._allowances, self._views = [], {}
        self.times = defaultdict(dict)  # When each node learned of each eviction: [subject][node].
        self.fault_began_ns = {}  # For each evicted node, when the fault that took it began.

    def allow(self, nodes, count):
        self._allowances.append(Allowance(set(nodes), count, time.time_ns()))

    def expire_allowances(self, when):
        for allowance in self._allowances:
            allowance.expires = min(allowance.expires, when)

    def is_allowed(self, node, when):
        return self._find(node, when) is not None

    def add(self, event):
        subject, when = event["subject"], event["time_ns"] / 1e9
        if subject not in self.times:
            if allowance := self._find(subject, when):
                allowance.count -= 1
                self.fault_began_ns[subject] = allowance.began_ns
            else:
                self.fault_began_ns[subject] = event["time_ns"]
                self._report("only the sick are evicted", f"node {subject} was evicted: {event}")
        if self._views.setdefault(subject, event["view"]) != event["view"]:
            self._report("right evictions", f"nodes disagree on the view of an eviction: {event}")
        self.times[subject][event["node"]] = when

    def known_to_all_since(self, subject, nodes):
        """When the last of `nodes` logged the eviction of `subject`, or None if one has not yet."""
        times = self.times.get(subject, {})
        return max(times[node] for node in nodes) if times.keys() >= set(nodes) else None

    def _find(self, node, when):
        fitting = (a for a in self._allowances if node in a.nodes and a.count > 0 and when < a.expires)
        return min(fitting, key=lambda allowance: len(allowance.nodes), default=None)
