# Suspicions about launching, supervision, same code and the exit status

| Suspicion | Verdict |
|---|---|
| `exec` after `MPI_Finalize` hides a kill | Shown, and [fixed](../bugs/exec-hides-late-kill.md) |
| A wrapper that computes its program's path hides a variable | Shown, and [fixed](../bugs/case-behind-module-load-is-called-finished.md) |
| The wait for a silent launcher's input is unnamed and endless | Shown, and [fixed](../bugs/silent-launcher-holds-input.md) |
| Deaths on half of the nodes pass for the program's bug | Not for half. Protected jobs got past one sick node of two, two of four and four of eight, five times each. So did jobs that repair themselves (`test_half_of_the_nodes_may_be_sick`). Kills after `MPI_Finalize` were slow to count, which is [fixed](../bugs/late-kills-never-exclude-their-nodes.md) |
| The same on more than half | Shown, five times of five, and [fixed](../bugs/most-nodes-sick-ends-job.md) |
| A sick node spends up to 8 of `--max-restarts` | True after deaths elsewhere, and 3 otherwise. It is [the price](../crashing-nodes.md#when) of not excluding healthy nodes by chance |
| A replacement may run any first rank's program | Cured: `test_a_rank_must_run_its_own_program_again` |
| Files beyond the first 4,096 are not compared | [Cured](../bugs/plugin-relative-path-then-chdir.md): `test_every_file_is_compared_however_many_there_are` |
| `touch` on a library ends the job | Cured by the same fix: `test_touching_the_files_changes_nothing` |
| In `prog --version; prog`, the first run gets the image | [Cured](../bugs/small-losses-in-a-restore.md) |
| A resume with a shorter piped input gives a wrong sum | [Cured](../bugs/small-losses-in-a-restore.md): the job ends, and says so |
| A process that is stuck in the kernel holds up a restart for ever | Cured: `test_a_restart_goes_on_without_a_node_that_cannot_kill_a_process` |
| `ulimit -s 64` crashes agents | Shown, and [fixed](../bugs/small-stack-limit-crashes-tocsin.md) |
| SIGUSR1 to `mpiexec` kills the job | [Cured](../bugs/slurm-warning-signal-kills-job.md) |
| `tocsin checkpoint --stop` exits with 0 if it loses contact | [Cured](../bugs/stop-on-full-disk-loses-job.md) |
| Without `flock`, two jobs enter one folder | [Cured](../bugs/two-jobs-one-folder.md) |
| "srun failed" while a node is being marked down | [Cured](../bugs/launch-fails-though-job-could-run.md) for a job with a spare. With a node marked down 0, 40 and 80 ms into a launch, `srun` failed twice, and all three jobs ran without that node |
| A killed `slurmstepd` loses output, with status 0 | Not so. In six runs, protected or not, the wait for that host was named, and after `--outage-timeout` the job exited with 1 and named it |
| A wait for a majority after a job has been saved | Not seen in [the run of LAMMPS](../slurm-lammps.md), which saved itself four times, three of them with a dead node |
| When the batch host dies, the allocation is held idle | Shown, and [fixed](../bugs/finished-job-holds-allocation.md) in the script that we ship |
| After a survived kill and a missing `MPI_Finalize`, the message blames the kill | Not so. Tried: it names the rank that "exited with status 0 without calling MPI_Finalize" |
| An agent vanished before its first kill | Nothing to try. It [coincided with kills by hand](../changed-tests.md#an-agent-that-vanished), from a stale list of pids |
