# A case whose input came slowly was taken for an earlier one

**Showed.** Two cases shared a `--checkpoint-dir`, and their piped input took over half a second to begin. The second was called finished, with status 0, and never ran.
So was one whose input differed only after 32 KiB of a pipe, or 1 MiB of a file. A tester of recent fixes found it.

**Cause.** The launcher [marked the case](other-case-called-finished.md) before the job began, by what had arrived. It cannot wait for more, since an open pipe may never bring anything.

**Fix.** The agent that feeds rank 0 records the length and checksum of what it has given (`agent/children/input_record.hpp`). A later run then knows how much to wait for.
It compares all of that before it says that the job has finished, and [before it goes on](resume-mixes-piped-inputs.md). A file is compared whole.

**Test.** `test_all_of_the_input_tells_cases_apart_however_late_it_comes` and `test_a_slow_input_is_compared_before_a_job_goes_on`, in tests/jobs/protected_runs/test_checkpoint_folder.py.

**Cost.** With `--checkpoint-dir`, a file on standard input is read once more, and its mark has changed if it is over 1 MiB. After a run with piped input, one whose
pipe stays open and empty waits, says so, and is refused after `--outage-timeout`.

**Then.** The launcher had to see the folder, until [a later fix](hosts-resume-another-piped-input.md).

Reproducers: slow-pipe-case-called-finished
