"""What the tests of `mpiexec --join` share. The jobs are those of `Job.start_nodes`."""

from protecting import await_fresh_checkpoint, generation


class Hosts:
    """Follows which node each listed host is, since one that comes back gets a new id."""

    def __init__(self, job):
        self._job = job
        self.nodes = list(range(len(job.hosts)))

    def lose(self, host):
        self._job.kill_nodes(host)
        self.await_eviction(host)

    def await_eviction(self, host):
        self._job.wait_until(
            lambda: self.nodes[host] in {event["subject"] for event in self._job.events("eviction")}, "the eviction")

    def bring_back(self, host):
        """Returns the host's new node id."""
        self.nodes[host] = await_newcomer(self._job, lambda: self._job.start_node(host, flags=["--join"]))
        return self.nodes[host]


def await_newcomer(job, start):
    """Calls `start`, and returns the id of the node that then joins."""
    def newcomers():
        return [event["node"] for event in job.events("agent_start") if "joined" in event["cause"]]

    before = len(newcomers())
    start()
    return job.wait_until(lambda: newcomers()[before:], "a node to join")[0]


def await_ranks_on(job, nodes):
    def in_use():
        newest = str(generation(job))
        return {event["node"] for event in job.events("start") if event["process"].split(".")[1] == newest}

    job.wait_until(lambda: in_use() == set(nodes), f"the ranks to be on nodes {nodes}")
    await_fresh_checkpoint(job)
