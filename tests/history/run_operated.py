#!/usr/bin/python3
"""Drains, stops and resumes a protected job between random faults, and checks its output and its files.

Hosts need root, for network namespaces. The folder of a job that fails is kept.
"""

import argparse
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "jobs"))
import campaign  # noqa: E402
from operated import SHAPES, WRAPPERS, run_operated_trial  # noqa: E402


def trial(folder, seed, options):
    return run_operated_trial(folder, seed, options.bursts, options.shape, options.wrapper)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    campaign.add_arguments(parser)
    parser.add_argument("--shape", choices=SHAPES, help="hosts with one checkpoint folder, hosts with a disk each, "
                        "or nodes under one mpiexec; by default the seed decides")
    parser.add_argument("--wrapper", choices=WRAPPERS, help="the script before the program; by default the seed decides")
    return campaign.run_campaign(trial, parser.parse_args())


if __name__ == "__main__":
    sys.exit(main())
