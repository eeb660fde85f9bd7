# The death of the process that brings the input again passed for its end

**Showed.** A resumed job exited with 0 and a wrong sum, after a kill of that process.

**Found by.** A tester of the latest fixes. It came with [the comparison of all input](resume-mixes-piped-inputs.md).

**Cause.** Its death closes the pipe just as the end does. So did an error in reading.

**Fix.** It is counted in an eventfd from before its start until it has brought everything. A pipe that ends while the count stands is cut, and a rank that reads on fails the job. The checkpoint stays.

**Test.** `test_the_death_of_what_brings_the_input_again_is_not_its_end` in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost.** None.

Reproducers: killed-input-feeder-ends-input
