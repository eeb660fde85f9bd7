#!/usr/bin/python3
"""Runs an ordinary program under `mpiexec --protect` and random faults, and compares it with a run that has none.

Hosts need root, for network namespaces. The folder of a job that fails is kept.
"""

import argparse
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "jobs"))
import campaign  # noqa: E402
from protected import MIXES, SHAPES, run_protected_trial  # noqa: E402


def trial(folder, seed, options):
    return run_protected_trial(folder, seed, options.bursts, options.mix, options.shape)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    campaign.add_arguments(parser)
    parser.add_argument("--mix", choices=MIXES, default="ranks", help="what most faults affect")
    parser.add_argument("--shape", choices=SHAPES, default="hosts",
                        help="2 to 8 hosts, or 1 to 6 nodes under one mpiexec")
    return campaign.run_campaign(trial, parser.parse_args())


if __name__ == "__main__":
    sys.exit(main())
