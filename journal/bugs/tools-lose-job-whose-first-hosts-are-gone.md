# The tools lost a job once its first hosts were gone

**Showed.** `tocsin join` and `tocsin status` on the launcher's machine found no job, so no further host could be brought in.

**Found by.** Reading (model-run).

**Cause.** The launcher told the tools only of the hosts that the job had begun with.

**Fix.** It renews that list whenever it lets a host join.

**Test.** `test_the_tools_find_a_job_that_has_none_of_its_first_hosts_left`, in `tests/jobs/launching/test_protect_readmitting.py`.

**Cost.** None.
