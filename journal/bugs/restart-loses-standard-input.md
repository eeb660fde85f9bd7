# Rank 0 got too little standard input, or got it twice

**Showed.** After a restart, rank 0 read on from where the dead one had stopped. After the loss of the launcher, or on a host that
was given an empty pipe, it saw an ordinary end of file. A Fortran rank that had opened `/dev/stdin` got its input again after a
rollback. Each time the status was 0.

**Found by.** The review of b32fbab.

**Cause.** Only a protected job kept its input. The only way to say "no more here" was to close the pipe. And the agent and the
image judged in different ways whether the input had ended: gfortran opens it for writing too, so for the image it never does.

**Fix.** Every job keeps its input, and gives it from the start to a restarted or replaced rank 0. Where the rest is missing, the
pipe stays open and gets one newline as bait (`agent/children/input_feed.hpp`): a program that never reads that far goes on, and
one that does stops the job before any checkpoint or exit can count. A host that was started by itself trusts an empty input only
if the first host has said that its own is empty. The agent asks the pipe whether it has ended, as the image does.

An attack on the first fix found that the agent now ate the input of a `while read` loop around `mpiexec`. So without `--protect` it
only peeks at a stream, until rank 0 has read some of it.

**Test.** tests/jobs/launching/test_lost_input.py.

**Cost.** Piped input passes through the agent in every job, which reads up to 128 KiB ahead of a rank 0 that reads at all. The first bytes may be followed by a pause of 100 ms. With `--max-restarts` all
of it stays in memory on every host; otherwise 1 MiB at most. A launcher sends that much to every host.

Hosts with [inputs that differ](other-input-on-another-host.md), and [terminals](terminal-input-lost.md), have their own pages.

Reproducers: restart-loses-standard-input, lost-launcher-cuts-input, fortran-rereads-standard-input, input-ends-early-on-another-host
