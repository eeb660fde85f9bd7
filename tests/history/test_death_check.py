"""Which deaths a gray failure explains, on a node that it takes."""

import json
import time
from types import SimpleNamespace

from gray.cluster import GrayCluster


def test_the_loss_of_a_node_explains_no_death_from_before_its_fault(tmp_path, monkeypatch):
    monkeypatch.setattr(GrayCluster, "_start_nodes", lambda _: [])
    cluster = GrayCluster(tmp_path, nodes=3, network=None, command=None)
    cluster.start(ranks=3)

    def log(**event):
        with (tmp_path / "events0.jsonl").open("a") as file:
            print(json.dumps({**event, "time_ns": time.time_ns()}, separators=(",", ":")), file=file)

    log(event="death", node=2, pid=100)
    cluster.evicted.allow([2], 1)
    log(event="death", node=2, pid=101)
    log(event="eviction", node=0, subject=2, view=1)
    cluster._read_events()

    # The last one vanished with its node, and was never logged.
    explained = [cluster.harmed(SimpleNamespace(run=0, node=2, era=0, pid=pid)) for pid in (100, 101, 102)]
    assert explained == [False, True, True]
    assert not cluster.violations
