# A rank in a session of its own outlived a slow agent

**Showed.** On a very busy machine, two ranks behind `setsid` computed on for good after their agent and their `mpiexec` had been killed together.

**Cause.** A wrapped program dies with its agent only once the agent has read its pid. `MPI_Init` did not wait for that, and the agent was killed first.

**The rule.** A rank that has left its wrapper's process group waits in `MPI_Init` until its agent guards it, and fails if the agent has gone. Any other is guarded from its start, and does not wait.

**Test.** `test_a_rank_in_its_own_session_ends_with_an_agent_that_has_not_heard_from_it`.
