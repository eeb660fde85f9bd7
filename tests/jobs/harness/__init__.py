"""Starts real jobs, watches them, and does them harm. conftest.py has the fixtures."""

from .job import BUILD, FENCED_STATUS, HANG_LIMIT, SANITIZED, Job, program, tool
from .load import Load
from .network import Network

__all__ = ["BUILD", "FENCED_STATUS", "HANG_LIMIT", "SANITIZED", "Job", "Load", "Network", "program", "tool"]
