# A step that was skipped or resumed lost its output

**Problem.** A script has `mpiexec --step saved/a ./a >table`, and is requeued in a later step. The shell empties `table`, the step is skipped, and the job completes with results from an empty file.
A step that was resumed left only its second half there. Pipes and `x=$(…)` lost the same.

**Cause.** Output was printed once for each run, while the script's redirection is made anew in each job.

**Fix.** Each node keeps a transcript in the step's folder, which is synced with each checkpoint. Before `mpiexec` skips or resumes the step, it prints what the stream does not have: everything to a pipe or a file that is not appended to,
and to `>>` the lines that the file lacks after the place where the step began. That also brings what the ranks printed after the batch host was lost.
A step fails if its `>` or pipe got a gap, or if its output could not be written. Running it again mends that.
A run with only `--requeue` or `--if-finished skip` is replayed only to a `>` file that it had printed to, and keeps no transcript without such a file.
Without `--requeue` that is done only for a skip, since scripts for 0.3.0 rely on a resume printing just the rest.

| Considered | Why not |
|---|---|
| Printing `DIR/output/node-*.out` | A rank that moves to a spare and back prints out of order there. `--output-dir` may be shared by several steps |
| A copy kept by the launcher | It ends when the batch host is lost, and the step still finishes |
| Printing only into an empty file | It misses `{ echo head; step; } >table`, and `echo head >table; step >>table` |
| Looking for the lines anywhere in the file | Two steps may print the same line |
| Refusing to skip | `>log` is how OpenFOAM's scripts are written |

**Test.** `tests/jobs/protected_runs/test_protect_steps.py`.

**Cost.** A step's output is stored twice in its folder, with 16 bytes for each write. A new submission's log gets the earlier output too.

**Left.** A pipe cannot show what it has had, so `| tee -a log` gets a step's lines again in each job. Different nodes are ordered by their clocks.
With a folder on each host the launcher lacks the other transcripts, and refuses `>` and pipes. If its own folder has no checkpoint, it prints nothing again.
