# One task requeued its whole array

**Showed.** When the last task of an array stopped for its time limit, finished and cancelled tasks ran again.

**Found by.** The review of b32fbab.

**Cause.** That task's `SLURM_JOB_ID` is also the id of the array.

**Fix.** The script names the task as `ARRAY_INDEX`.

**Test.** In `tests/jobs/launching/test_launcher_links.py`: `test_a_task_of_an_array_has_a_folder_of_its_own_and_requeues_only_itself`.

**Cost.** None.

Reproducers: array-task-requeues-whole-array
