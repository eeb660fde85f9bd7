#!/usr/bin/python3
"""Usage: bench/checksums.py SAMPLES.csv [PAIRS]

Times messages between nodes, and the flood model's step, with --checksums on and off. Needs `ninja bench`.
The two settings run back to back, in alternating order, so that other load on the machine affects them equally.
Prints each setting's median in microseconds, and the median and quartiles of the pairs' ratios.
"""

import csv
import json
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

BUILD = Path(__file__).resolve().parents[1] / os.environ.get("TOCSIN_BUILD", "build")
FLOOD_STEPS = 3000


def run(setting, transport, ranks, nodes, *command):
    words = [BUILD / "bin/mpiexec", "-n", ranks, "--local-nodes", nodes, "--transport", transport,
             "--checksums", setting, *command]
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True,
                          env={"FI_PROVIDER": "tcp", "TOCSIN_EMULATED_FABRIC": "1", **os.environ}).stdout


def messages(transport, case):
    return lambda setting: json.loads(run(setting, transport, 2, 2, BUILD / "bench/fault_free", 0.2, case))["median_us"]


def flood_step(setting):
    began = time.monotonic()
    run(setting, "tcp", 4, 4, BUILD / "bin/flood", "--grid", "256x256", "--steps", FLOOD_STEPS, "--no-output")
    return 1e6 * (time.monotonic() - began) / FLOOD_STEPS


CASES = {f"{transport} {case}": messages(transport, case) for transport in ("tcp", "libfabric")
         for case in ("latency:8", "latency:1048576", "stream:1048576")} | {"tcp flood step": flood_step}


def main(path, pairs=20):
    samples = {name: [] for name in CASES}
    for pair in range(int(pairs)):
        for name, measure in CASES.items():
            samples[name].append({setting: measure(setting) for setting in ("off", "on")[::(-1) ** pair]})
    with open(path, "w") as file:
        csv.writer(file, lineterminator="\n").writerows(
            [("case", "off_us", "on_us"),
             *((name, f"{each['off']:.3f}", f"{each['on']:.3f}") for name in CASES for each in samples[name])])
    print(f"{len(os.sched_getaffinity(0))} cores, load {os.getloadavg()[0]:.0f}")
    for name, rows in samples.items():
        off, on = (statistics.median(row[setting] for row in rows) for setting in ("off", "on"))
        low, middle, high = statistics.quantiles(row["on"] / row["off"] for row in rows)
        print(f"{name:26} off {off:8.2f}  on {on:8.2f}  ratio {middle:.3f} ({low:.3f} to {high:.3f})")


if __name__ == "__main__":
    main(*sys.argv[1:])
