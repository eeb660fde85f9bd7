#!/usr/bin/python3
"""Runs jobs under random faults, and checks their records. Hosts need root, for network namespaces.

$TOCSIN_BUILD names the build folder. A seed decides the traffic and the choice of faults, though
not their timing. The folder of a job that fails is kept.
"""

import argparse
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "jobs"))
import campaign  # noqa: E402
from nemesis import MIXES  # noqa: E402
from trial import SHAPES, run_trial  # noqa: E402


def trial(folder, seed, options):
    return run_trial(folder, seed, options.bursts, options.mix, options.more_nodes, options.shape,
                     default_revokes={"some": seed % 2 == 0, "all": True, "none": False}[options.default_revokes])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    campaign.add_arguments(parser)
    parser.add_argument("--mix", choices=MIXES, default="ranks", help="what most faults affect")
    parser.add_argument("--shape", choices=SHAPES, default="hosts",
                        help="4 to 14 hosts, 2 to 4 hosts, or 1 to 6 nodes under one mpiexec")
    parser.add_argument("--default-revokes", choices=["some", "all", "none"], default="some",
                        help="the jobs in which a death revokes every group, as recovery.h has it; some is the even seeds")
    parser.add_argument("--more-nodes", type=int, default=0, help="beyond the shape's")
    return campaign.run_campaign(trial, parser.parse_args())


if __name__ == "__main__":
    sys.exit(main())
