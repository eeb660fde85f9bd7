"""Generated file calls under `mpiexec --protect` and faults, compared with an unprotected run.

journal/generated-file-jobs.md has the design.
"""

from .hosts import Hosts, NfsHosts
from .plan import Scenario, draw_scenario
from .trial import reduce_scenario, run_generated_trial

__all__ = ["Hosts", "NfsHosts", "Scenario", "draw_scenario", "reduce_scenario", "run_generated_trial"]
