"""A protected job as its user sees it: through scripts, standard streams, and the commands that stop and drain it."""

from .trial import SHAPES, WRAPPERS, run_operated_trial

__all__ = ["SHAPES", "WRAPPERS", "run_operated_trial"]
