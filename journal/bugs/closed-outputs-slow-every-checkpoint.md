# Each closed output lengthened every later pause

**Found by** a model, testing as a user would.

**Showed.** After one rank had written 100,000 small files, a checkpoint with nothing new paused it for 2 s, and the agent and the tracer had taken 889 MiB.

**Cause.** Each cut copied and encoded the state of every output, and copied the set of all changed paths. On a local disk it also looked at each file twice, to list who owned it.

**Fix.** A closed output's state is [packed once](../closed-outputs.md), into a page that later checkpoints store as it is, after the ranks have gone on. Paths are noted only when they go.
The files on a disk that all hosts share have no owner after the cut.

**Cost.** The first change to an old output unpacks the 63 states beside it. The format of a node's notes is new; an older checkpoint resumes under the build that its folder keeps.

**Test.** `test_checkpoints_and_rollbacks_do_not_look_at_old_outputs` in `tests/jobs/protected_runs/test_protect_old_outputs.py`.
