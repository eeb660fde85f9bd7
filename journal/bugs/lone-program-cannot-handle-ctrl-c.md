# A program without `mpiexec` could not handle Ctrl-C

**Showed.** `./model` caught SIGINT in order to save its state, and was ended before it could. So it was for SIGTERM, SIGHUP and SIGQUIT to its process group.

**Found by.** A tester of client programs.

**Cause.** The agent that such a program starts is in its process group, and took the signal as the end of the job.

**Fix.** That agent leaves those signals to the program, and ends when the program does. It stays in the group, so that Ctrl-Z stops both.

**Test.** `test_a_program_without_a_launcher_decides_what_a_signal_to_its_group_means`, in `tests/jobs/launching/test_leftovers.py`.

**Cost.** To end such a job, signal the program and not its agent.

**Left.** Once the program has spawned processes, the first three signals still end the job, since otherwise nothing would end those.

Reproducers: lone-program-cannot-handle-ctrl-c
