"""Calls by path take turns on a node, and a turn costs the same however many calls wait for one."""

import shutil
import signal
import subprocess

import pytest
from harness import processes
from nodes import wait_until

WORKER_COUNT = 24


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_a_call_that_waits_is_decoded_only_a_few_times(new_cluster, folder, tmp_path):
    """Each decoding reads the call's path from its process."""
    node = new_cluster()[0]
    workers = [node.worker() for _ in range(WORKER_COUNT)]
    log = tmp_path / "reads"
    with subprocess.Popen(["strace", "-e", "trace=process_vm_readv", "-o", log, "-p", str(node.tracer)], stderr=subprocess.PIPE) as strace:
        if b"attached" not in strace.stderr.readline():
            pytest.skip("strace cannot attach here")
        processes.send([node.tracer], signal.SIGSTOP)
        wait_until(lambda: "stopped by SIGSTOP" in log.read_text())
        for index, worker in enumerate(workers):
            worker.send(f"os.mkdir('{index}')")
        wait_until(lambda: all("tracing stop" in processes.read(worker.pid, "status") for worker in workers))
        processes.send([node.tracer], signal.SIGCONT)
        assert [worker.receive() for worker in workers] == [None] * WORKER_COUNT
        strace.terminate()
    assert WORKER_COUNT <= log.read_text().count("process_vm_readv(") <= 4 * WORKER_COUNT
