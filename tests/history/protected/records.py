"""What a run of ordinary-client leaves: each rank's steps, the files, and the event logs."""

import json
import os
from collections import namedtuple

# The fields after `began_ns` are those that must be the same in every run.
Step = namedtuple("Step", "rank number began_ns messages collectives threads files sleeps")


def read_steps(folder):
    """Every step that a rank has finished, with those that were rolled back."""
    return [Step(int(path.stem), *map(int, line.split()[1:]))
            for path in (folder / "records").glob("*.steps") for line in path.read_text().splitlines()]


def paths_in(work):
    """Leaves out what rollbacks have kept of the clients' mapped files, and the job has named.

    The clients count in those, and nobody can tell their stores from somebody else's."""
    excused = set()
    for listing in work.glob("tocsin-kept-*/README"):
        entries = [path for path in listing.parent.glob("mapped.*") if path.name in listing.read_text()]
        excused |= {listing.parent, listing, *entries} if entries else set()
    return [path for path in work.rglob("*") if path not in excused]


def read_files(folder):
    def contents(path):
        if path.is_symlink():
            return os.readlink(path)
        if path.is_dir():
            return None
        # Ranks append to such a file side by side, so any order of its lines could be a fault-free run's.
        return sorted(path.read_bytes().split(b"\n")) if path.suffix == ".unordered" else path.read_bytes()

    work = folder / "work"
    return {str(path.relative_to(work)): (path.lstat().st_mode, contents(path)) for path in paths_in(work)}


def read_runs(folder):
    """The events of each start of the command, in order of time."""
    paths = sorted(folder.glob("events*.jsonl"), key=lambda path: int(path.stem.removeprefix("events")))
    return [sorted(map(json.loads, path.read_text().split("\n")[:-1]), key=lambda event: event["time_ns"])
            for path in paths]
