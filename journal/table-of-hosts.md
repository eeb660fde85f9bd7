# One table of hosts for the whole run

**Problem.** Racks and single drains held in 295 losses and 175 random episodes, but a model that tested a spot pool found 20 bugs above them, and nine lost data or gave a wrong answer.
The launcher guessed a host's state from exit statuses, failed probes and old marks, kept it in flags spread over four files, and forgot it at each new job.

**Decision.** `launch/remote/host_table.hpp` holds that state for the run, and does no I/O. It is told facts, and no longer infers them:

| Fact | Was inferred from | Now comes from |
|---|---|---|
| The host has notice | Its last report, which a closed login never brings | The proxy, at SIGTERM, and a record on the host |
| It has restarted | One failed probe | Another boot |
| It was drained | Status 143 | A cause in its report |
| Which hosts the job has | The lists in the nodes' exits | The agents, at each view |
| The job is over | Any node's word | An end that is final, or that of a node which has not been evicted |

## What names a boot

| Option | Outcome |
|---|---|
| A failed probe | The old way. It readmits hosts under notice after a cut of the launcher, and never readmits one that restarts between two probes |
| The kernel's boot id alone | Right for machines. A container restarts without its kernel, and so do the hosts of our tests, so these would stay out for good |
| A process that stays on the host until it goes off | Not built. It would outlive SIGTERM, against promises 14 and 24, and a second SIGTERM would end it |
| The pid of sshd | Not built. It changes with an upgrade, and with each login where systemd starts one sshd for each |
| **The boot id, and the start of the oldest ancestor in the same network namespace** | That is init on a machine, and the first process of a container. `/proc/PID/net` shows the namespace even of root's processes. Under `hidepid` only the boot id is left |

## Who remembers a notice

The job knows of it too, and could tell the launcher through another host. But that report may wait behind a cut for longer than a new login takes, and nobody is left to send it if all logins close.
So the host leaves a symbolic link in `$TMPDIR`, and removes it once the launcher has shown that it knows.

## Checks

`tests/launch/remote/host_table_test.cpp` runs the table for 200 seeds of 30 minutes each against a model of a pool, with notices, closed logins, cuts, restarts and unfit hosts. No host may be brought in under notice,
no second job may begin, and all hosts must return once the faults end. The model's job is a count of seats, and not the simulator's protocols.

## Wrong guesses

- A roll call in which every host had been dismissed passed for one in which no host has the run, and `mpiexec` exited with 1 and not 85. The model never lets a host outlive its notice, so a test on real hosts found it.
- Only a checkpoint's flush seemed to matter to a host whose login has closed. The random search on twelve hosts (`test_protect_spot_search.py`) lost two lines of seven ranks: SIGTERM had killed those too, and the flush that follows a node's last process had noted the gap.
- Any two hosts that show the same lock seemed to prove a shared folder. Two racks may each share one, so all hosts that have the run must show it.
