# An unreachable extra host stops a resume

**Showed.** A run of three nodes was resumed on five hosts, of which one was down. It gave 1. `--spare-nodes 2` cures it.

**Found by.** The outside check of bc7f3ddb, on the operator's tools (model-run).

**Cause.** The launcher leaves out only as many hosts as `--spare-nodes` names, and a resume's extra hosts do not raise that.

**Fix.** None has been tried.

**Test.** [`unreachable-extra-host-stops-resume`](../../tests/known_bugs/operating/unreachable-extra-host-stops-resume), which is expected to fail.
