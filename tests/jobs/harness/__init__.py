"""Starts real jobs, observes them, and injects faults. conftest.py has the fixtures."""

from .guests import Guests
from .job import BUILD, FENCED_STATUS, HANG_LIMIT, SANITIZED, Job, program, tool
from .load import Load
from .network import Network
from .site import Site

__all__ = ["BUILD", "FENCED_STATUS", "HANG_LIMIT", "SANITIZED", "Guests", "Job", "Load", "Network", "Site", "program", "tool"]
