"""Jobs on tests/checking_provider, which plays a real provider and aborts a rank that breaks its rules."""

import ctypes
import os

import pytest
from harness import HAS_ROOT
from harness.job import BUILD

WITH_RDMA = ["verbs", "efa", "cxi"]
PROVIDERS = [*WITH_RDMA, "psm3"]

needs_root = pytest.mark.skipif(not HAS_ROOT, reason="the checking provider reads other ranks' memory and page tables")


def has_userfaultfd():
    number, user_mode_only = 323, 1
    descriptor = ctypes.CDLL(None).syscall(number, user_mode_only)
    return descriptor >= 0 and os.close(descriptor) is None


def environment(provider, **settings):
    """`settings` are the provider's, as in lose=100 for CHECKED_LOSE."""
    return {"TOCSIN_TRANSPORT": "libfabric", "LD_LIBRARY_PATH": str(BUILD / "tests" / "checking_provider"),
            "CHECKED_PROVIDER": provider, **{f"CHECKED_{name.upper()}": str(value) for name, value in settings.items()}}


def counts(job, name):
    """Each rank's latest value of one of the provider's counts, in the order of the ranks."""
    latest = {record["rank"]: record[name] for record in job.records("provider")}
    return [latest[rank] for rank in sorted(latest)]


def await_fabric(job, ranks):
    """Waits until the first `ranks` ranks have sent more packets than probes and echoes would explain."""
    job.wait_until(lambda: sum(count > 50 for count in counts(job, "sends_in_a_row")[:ranks]) == ranks, "messages by the fabric")
