"""What the tests of `mpiexec a : b` share: one rank of ice, and three of ocean in a folder of their own."""

import os
import signal

from harness import program


def coupled(job, *mode):
    (job.folder / "sea").mkdir(exist_ok=True)
    stop = job.folder / "stop"
    return ["--events", "events.jsonl", "-n", 1, "-env", "DEPTH", 2, program("coupled_ice"), stop, *mode,
            ":", "-n", 3, "-wdir", "sea", program("coupled_ocean"), stop, *mode]


def kill_agent(job, node):
    started = job.wait_until(lambda: [event for event in job.events("agent_start") if event["node"] == node], "the agent")
    os.kill(started[0]["pid"], signal.SIGKILL)


def finish_coupled(job):
    (job.folder / "stop").touch()
    assert job.wait() == 0
    ice = {"name": "ice", "appnum": 0, "depth": 2, "folder": job.folder.name}
    ocean = {"name": "ocean", "appnum": 1, "depth": "none", "folder": "sea"}
    assert sorted(job.records("done"), key=lambda record: record["rank"]) == [
        {"rank": rank, "size": 4, **(ocean if rank else ice)} for rank in range(4)]
