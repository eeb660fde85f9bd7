# A program behind a static wrapper runs alone while the agent is paused

**Showed.** The wrapper closed its descriptors and cleared the environment. Each of two ranks was a job of one, with status 0 and a warning.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** Unless the command names the program, the agent [has to see it run](static-wrapper-runs-jobs-of-one.md).

**Fix.** The program says so itself. Before it becomes a job of one without the job's variables, it looks for an agent among its ancestors, by a socket that is named after the agent's pid. The datagram waits for a paused agent. It counts just as a sighting does, so only behind such a wrapper, and only if no rank has joined.

**Test.** `test_so_does_one_whose_program_ends_while_the_agent_is_paused` in `tests/jobs/binaries/test_static_wrappers.py`.

**Cost.** One more socket in each agent until a rank joins. A program that is started without `mpiexec` reads its ancestors' status in `MPI_Init`.

**Left.** A program that then runs on another MPI, or in a container with its own pids or network, still has to be seen. It has no code of ours, or no way to the agent. [That cannot be helped](../limits.md#a-program-that-nobody-saw).
