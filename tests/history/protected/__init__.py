"""Faults against an ordinary program under `mpiexec --protect`, and the check of promises 18 and 19."""

from .nemesis import MIXES
from .trial import SHAPES, run_protected_trial

__all__ = ["MIXES", "SHAPES", "run_protected_trial"]
