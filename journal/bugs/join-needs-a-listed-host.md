# `mpiexec --join` needs a listed host in the job

**Showed.** A job's only listed host was replaced. The next machine to join gave up after `--start-timeout`.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** It asks only the hosts of `--hosts`.

**Fix.** Not fixed, and no code was tried. Neither side knows the other's address, so the job would have to publish its members somewhere, or take a new flag.
To name the machine of a member in `--hosts` was run once, and got no answer. By reading, the job would also refuse the other host list.

**Test.** [`join-needs-a-listed-host`](../../tests/known_bugs/hosts/join-needs-a-listed-host), which is expected to fail.
