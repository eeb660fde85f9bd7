#!/usr/bin/python3
"""How long after its last machine is started a job has formed everywhere.

The machines are loopback addresses, or with --loss network namespaces, which need root.
"""

import argparse
import contextlib
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "jobs"))
from harness import Job, Network  # noqa: E402


def measure(last, options):
    with contextlib.ExitStack() as stack:
        job = Job(stack.enter_context(tempfile.TemporaryDirectory()))
        stack.callback(job.close)
        network = stack.enter_context(Network(options.nodes)) if options.loss else None
        if network:
            network.lose(options.loss)
        job.plan("true", ranks=options.nodes, nodes=options.nodes, network=network)
        for node in range(options.nodes):
            if node != last:
                job.start_node(node)
        job.wait_for_output("still waiting", count=options.nodes - 1)
        began = time.time_ns()
        job.start_node(last)
        assert job.wait() == 0 and job.events("eviction") == [], job.describe()
        return (max(event["time_ns"] for event in job.events("agent_start")) - began) / 1e6


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--loss", type=int, default=0, help="percent")
    parser.add_argument("--runs", type=int, default=6)
    options = parser.parse_args()
    # In turn the root of the tree, an inner node and a leaf.
    times = [measure((0, 1, options.nodes - 1)[run % 3], options) for run in range(options.runs)]
    print(f"{options.nodes} nodes, {options.loss}% loss, {options.runs} runs: "
          f"median {statistics.median(times):.0f} ms, worst {max(times):.0f} ms")


main()
