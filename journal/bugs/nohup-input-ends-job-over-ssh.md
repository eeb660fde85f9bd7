# `nohup mpiexec` over ssh ended a job whose rank 0 read its input

**Showed.** The job ended with status 1, for a cut input.

**Found by.** A check of the fixes of 382768bc from outside (model-run). Its reproducer is `nohup-input-ends-job-over-ssh`.

**Cause.** [A fix](paused-launcher-drops-input.md) took every failed read for a cut. `nohup` gives an input that is open only for writing.

**Fix.** Such an input is empty.

**Test.** `test_the_input_that_nohup_gives_is_empty`.

**Cost.** None.
