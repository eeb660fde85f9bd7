"""Starts real jobs, observes them, and injects faults. conftest.py has the fixtures."""

from .guests import Guests
from .job import BUILD, FENCED_STATUS, HANG_LIMIT, SANITIZED, Job, program, tool
from .load import Load
from .network import Network
from .site import Site
from .users import HAS_ROOT

__all__ = ["BUILD", "FENCED_STATUS", "HANG_LIMIT", "HAS_ROOT", "SANITIZED", "Guests", "Job", "Load", "Network", "Site", "program", "tool"]
