# A resume waited for a silent pipe, and failed

**Showed.** The run's input had been empty, and the resume's was a pipe that stayed open, as under `ssh host mpiexec`. The reproducer is `silent-pipe-blocks-resume`.

**Found by.** A tester of the latest fixes.

**Cause.** A silent pipe [may yet bring another case](case-after-empty-pipe-called-finished.md), so the launcher waited for it.

**Fix.** After 10 s the run goes on, with an empty input. `mpiexec` exits with 0 only once the pipe has ended, or has been silent for `--outage-timeout` in all, and fails if it has brought a byte.

**Test.** `test_a_run_with_no_input_goes_on_though_its_pipe_stays_open` in `tests/jobs/protected_runs/test_protect_given_inputs.py`.

**Cost.** Such a job takes at least `--outage-timeout`, unless it is given `</dev/null`.

**Left.** An input that begins later than both that time and the job's end is not noticed.
