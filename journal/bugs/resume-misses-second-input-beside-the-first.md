# A resume misses a second input beside the first

**Showed.** A job read `*.nc` in its working folder, which had only `a.nc`. The user added `c.nc`, and the resumed job ended with 0 without it. The reproducer is `resume-misses-second-input-beside-the-first`.

**Found by.** The outside check of e21f217d, on files (model-run).

**Cause.** In the working folder a new name has to fit the old ones, and one name shows no pattern.

**No test can refuse it** ([the proof](../limits.md#which-names-a-listing-was-for)). A job that lists its working folder for any other reason, and reads `params.txt` by name, makes the same calls, before the checkpoint and after. To count every new name with that extension would refuse it for the user's `notes.txt`.

The order of the calls does not tell either. A model that looks for `restart_*.nc` and then reads `grid.nc` has read that file straight after the listing, and would be refused for the user's `mean.nc`. That was thought through, and not built.

**Tried, and dropped.** With every new name of a lone file's extension counted, the reproducer's resume was refused, as it should be. So was that of `test_a_resume_goes_on[logs]` in `test_protect_whose_inputs.py`, an ordinary job that has to go on.

**Fix.** A resume that goes on names every new entry of a listed folder, whatever it looks like, unless the job has made or read it. Of the hosts that have listed a folder, the first speaks for all.
A folder that the job has listed on both sides of a checkpoint used to lose its names. It now keeps those of that second listing, since the job may never list it again.

**Test.** The last two of `tests/jobs/protected_runs/test_protect_resume_notices.py`.

**Cost.** One line at a resume, and one more listing of each such folder. For a folder that is polled, the line may name entries that the job has seen and passed over.
