"""Promise 16: a wait of 10 s is reported once, on standard error, in the event log and in the status."""

import contextlib
import time

LONG_WAIT = 10
# The runtime may begin its wait a little after the checker sees one, and must then write three reports.
SLACK = 5
KINDS = frozenset({"link", "disk", "program", "majority", "rank"})


class Waits:
    def __init__(self, cluster):
        self._cluster = cluster
        self.events = []
        self._line_counts = []  # The time, and how many lines standard error had by then.
        self._forbidden = None  # Unless the job is under load.
        self._load_ended_at = 0
        self.begin_fault()

    @contextlib.contextmanager
    def under_load(self, forbidden=()):
        """A call that moves much data may be long without waiting. Reports of the `forbidden` kinds are false."""
        self._forbidden = forbidden
        try:
            yield
        finally:
            self._forbidden, self._load_ended_at = None, time.time()

    def begin_fault(self):
        """Reports about earlier faults do not count for waits from now on.

        The one exception is the event and the line of a wait that the status shows to be still going on."""
        self._first_event = len(self.events)
        self._lines_before = self._count_lines()
        self._kinds_in_status, self._next_status = set(), 0
        self.was_checked = False

    def sample_lines(self):
        if not self._line_counts or time.time() > self._line_counts[-1][0] + 1:
            self._line_counts.append((time.time(), self._count_lines()))

    def add(self, event):
        if event["for"] in (self._forbidden or ()):
            self._cluster.report("no false wait", str(event))
        for earlier in self.events:
            is_same = (earlier["node"], earlier["cause"]) == (event["node"], event["cause"])
            if is_same and event["time_ns"] - earlier["time_ns"] < (LONG_WAIT - 1) * 1e9:
                self._cluster.report("waits are reported once", f"{event} repeats {earlier}")
        self.events.append(event)

    def require_report(self, since, what, kinds=KINDS, node=None):
        """Call at each poll while something has been blocked since `since`. If `node` is None, any node may
        report it.
        """
        seconds = time.time() - max(since, self._load_ended_at)
        if seconds < LONG_WAIT or self._forbidden is not None:
            return

        def logged(first):
            return [event for event in self.events[first:] if event["for"] in kinds and node in (None, event["node"])]

        def is_in_status():
            return bool(kinds & self._kinds_in_status)

        reporters = [event["node"] for event in logged(0) if event["node"] in self._cluster.live]
        if reporters and not is_in_status() and time.time() > self._next_status:
            # Query the waiting node from its own host, so that no network fault can block the query.
            for wait in self._cluster.status(reporters[-1]).get("waits", []):
                self._kinds_in_status.add(wait["for"])
                if wait["for"] in kinds and node in (None, wait["node"]):
                    self._count_lines_since(time.time() - wait["seconds"])
                    self._count_event_of(wait)
            self._next_status = time.time() + 1
        if seconds < LONG_WAIT + SLACK:
            return
        self.was_checked = True
        places = {"the event log": logged(self._first_event), "standard error": self._count_lines() > self._lines_before,
                  "the status": is_in_status()}
        if missing := [place for place, is_there in places.items() if not is_there]:
            self._cluster.report("no silent wait", f"{what} for {seconds:.0f} s, with no report in {missing}")

    def _count_lines_since(self, began):
        """Lets the lines count that were printed after a wait began. Any error in the times excludes more."""
        counts = [count for when, count in self._line_counts if when >= began]
        self._lines_before = min([self._lines_before, *counts[:1]])

    def _count_event_of(self, wait):
        """Lets the event count that the wait's node logged after the wait began, and those that followed it."""
        began_ns = (time.time() - wait["seconds"]) * 1e9
        own = [index for index, event in enumerate(self.events)
               if (event["node"], event["for"]) == (wait["node"], wait["for"]) and event["time_ns"] >= began_ns]
        self._first_event = min([self._first_event, *own[-1:]])

    def _count_lines(self):
        return self._cluster.job.stderr.count("has waited")
