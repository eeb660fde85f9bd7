#!/usr/bin/python3
"""Usage: bench/launch.py [HOSTS]     As root, after scripts/unpack-daemons.

Times launches through ssh and srun, to hosts that are namespaces of this machine, in seconds.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "jobs"))
from harness import Job, Network, Site


def main(count):
    with tempfile.TemporaryDirectory() as folder, Network(count + 1) as network, \
            Site(f"{folder}/site", network) as site:
        def report(name, script):
            times = []
            for _ in range(3):
                job, begin = Job(f"{folder}/job"), time.monotonic()
                status = site.launch(job, "bash", "-c", script).wait()
                times.append(time.monotonic() - begin)
            print(f"{name:32} status {status}", *(f"{seconds:6.2f}" for seconds in times), flush=True)

        site.start_sshd().start_slurm()
        every = f"mpiexec --hosts h[0-{count - 1}]"
        print(f"{count} hosts, load {os.getloadavg()[0]:.0f}")
        report("ssh, one after another", f"for h in $(seq 0 {count - 1}); do ssh h$h true; done")
        report("mpiexec through ssh", f"{every} true")
        report("srun alone", f"salloc -Q -N{count} srun true")
        report("mpiexec through srun", f"salloc -Q -N{count} -n{count} mpiexec true")
        report("100 MB of output through ssh", "mpiexec --hosts h0 sh -c 'yes | head -c 100M' >/dev/null")
        network.block(1, "udp", 7470)
        report("a blocked port", f"{every} true")
        site.power_off(1)
        report("a dark host", f"{every} true")


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 16)
