# Saving a wrapper with its rank

A rollback used to run the job's command again, hold the program as it loaded the MPI library, and undo the files only then. So a script ran twice, the second
time on files from after the checkpoint, and kept that run's variables, folder and descriptors. No list of cases could mend that. Now nothing of the job
runs in a rollback: the rank's whole [family](../src/snapshot/family/README.md) is saved and restored.

## Getting the code into a shell

An image is written and put back by the process's own code, which a shell lacks.

| Way | Why not |
|---|---|
| Save it from outside, by ptrace and `/proc` | A second implementation of everything: timers, locks, the vDSO, clocks, interrupted calls |
| `LD_PRELOAD` | Loads into every command of a script, breaks those built with a sanitizer or for a container, and is lost to `env -i` or the script's own setting |
| Keep the old script alive through a rollback | Nothing for a spare, or for a run that resumes from disk |
| **Have it call `dlopen` at its first checkpoint, as a debugger would** | Chosen |

That call is safe only where the thread holds neither the allocator's lock nor the linker's. A thread that a signal has taken out of a waiting
system call holds neither, and wrappers do little but wait. One that computes puts the checkpoint off.

A restore executes the saved executable with the same library in `LD_AUDIT`. An auditor's constructor runs before the program's libraries are even looked for,
so the script's `LD_LIBRARY_PATH` is not needed, and no constructor runs twice. The `execve` is for `/proc/self/exe`, and for the room that `ulimit -s` makes below the stack.

## What the members share

- **Offsets.** After `exec >log`, script and program write through one open file description. Toggling `O_NONBLOCK` shows which descriptors share one; `kcmp` is often forbidden.
  The restorer opens each once, before it forks.
- **Pipes** come back with their unread bytes, so `model | tee log` is no longer refused.
- **Pids.** Choosing them takes privilege, or a user namespace that many clusters turn off. So `wait4`, `waitid`, `kill`, `setpgid` and `getppid` are diverted, as `getpid` already was.
  A child that had ended but was not reaped is forked again, and exits with its old status. If the kernel gives a new child the pid by which its parent knows an old one,
  the tracer changes the result of that `fork`.
- **Commands** that a restored script runs have none of its code, so the tracer translates the pid in their `kill` and in their paths under `/proc`, and [what they find there](bugs/old-pid-names-another-process.md).

## Given up

A wrapper that is linked statically, or that makes a container, used to work by being run again, with all the faults of that. It is now refused by name.
