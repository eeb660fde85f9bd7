#!/usr/bin/python3
"""Counts the calls that a real NFS server gets from a job: unprotected, with --protect, and with --checkpoint-dir, in turn.

The server and two clients are the emulated machines of tests/jobs/harness/guests.py, so it needs root, and gives no times.
The programs are those of compare.py, and ocean.c. No checkpoint falls within a run. Fails unless all runs leave the same files.
"""

import argparse
import subprocess
import sys
import tempfile
from collections import Counter
from contextlib import closing
from pathlib import Path

from compare import SIDES, prepare_openfoam, prepare_tiles

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "tests" / "jobs"))
from harness import BUILD, Guests, Job  # noqa: E402

CLIENTS = (1, 2)


def prepare(case: Path, options: argparse.Namespace) -> list[str]:
    if options.program == "openfoam":
        return prepare_openfoam(case, options.ranks, options.length)
    if options.program == "netcdf":
        return prepare_tiles(case, BUILD, options.length, None)
    case.mkdir()
    subprocess.run([BUILD / "bin/mpicc", "-O2", HERE.parent / "ocean.c", "-o", case / "ocean"], check=True)
    (case / "out").mkdir()
    return ["./ocean", str(round(4000 * options.length)), "1"]


def calls(guests: Guests, version: int) -> Counter[str]:
    """So far, by the clients' own counts of each kind."""
    counts: Counter[str] = Counter()
    for text in guests.run_on_each(CLIENTS, "sync; cat /proc/self/mountstats"):
        for line in text.split(f" mounted on /nfs{version} ")[1].split("per-op statistics\n")[1].split("\n\n")[0].splitlines():
            counts[line.split()[0].rstrip(":")] += int(line.split()[1])
    return counts


def run(guests: Guests, name: str, flags: list[str], command: list[str], options: argparse.Namespace) -> tuple[Counter[str], str]:
    """Returns the calls, and a digest of the files."""
    guests.run(0, f"mkdir /disk/export/{name}; cp -r case /disk/export/{name}")
    before = calls(guests, options.version)
    with closing(Job(guests.folder / name)) as job:
        job.plan(*command, ranks=options.ranks, nodes=len(CLIENTS), network=guests,
                 flags=["--wdir", f"/nfs{options.version}/{name}/case", "--hosts", ",".join(guests.addresses[1:]), "--pause-tolerance", "60s",
                        *(flag.replace("..", f"/nfs{options.version}/{name}") for flag in flags), *["--checkpoint-every", "10h"] * bool(flags)])
        for index, client in enumerate(CLIENTS):
            job.start_node(client, flags=["--node-index", index])
        assert job.wait(limit=3600) == 0, job.describe()
    digest = guests.run(0, f"cd /disk/export/{name}/case; find . -type f | sort | xargs md5sum | md5sum; rm -r /disk/export/{name}")
    return calls(guests, options.version) - before, digest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", choices=("openfoam", "netcdf", "ocean"))
    for name, default in dict(ranks=4, rounds=3, version=4).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--length", type=float, default=0.1, help="of a run, relative to the usual one")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as top, Guests(Path(top), 1 + len(CLIENTS)) as guests:
        command = prepare(Path(top, "case"), options)
        guests.start_nfs()
        digests, plain = set(), 0
        for number, side in enumerate(list(SIDES) * options.rounds):
            counts, digest = run(guests, f"run-{number}", SIDES[side], command, options)
            digests.add(digest)
            plain = counts.total() if side == "plain" else plain
            print(f"{options.program} {side:8} ratio={counts.total() / plain:.2f} calls={counts.total()}",
                  *(f"{kind}={count}" for kind, count in counts.most_common(7)), flush=True)
    if len(digests) > 1:
        sys.exit("the files differ")


if __name__ == "__main__":
    main()
