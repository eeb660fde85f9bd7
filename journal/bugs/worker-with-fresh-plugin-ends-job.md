# A worker that opened a freshly compiled plugin ended a healthy job

**Showed.** A manager compiled a kernel and spawned a worker to open it. The job ended with 127, if the manager had any library that the worker lacked.

**Found by** a tester of recent fixes. It came with [the rule of contents](../same-code.md).

**Cause.** A file that is newer than the job was held to displace any that the process lacked, though this process stood in for nobody.

**Fix.** Until some process has died, a spawned one is judged only by its paths and by what is linked to it. And a module that the C library loads by itself, as for `iconv`,
is displaced only by one of its own name. The first form of this fix [let too much through](respawned-worker-mixes-builds.md).

**Test.** `test_a_worker_may_open_a_plugin_that_its_parent_has_just_compiled` and the test before it, in `tests/jobs/same_code/test_same_code.py`.

**Cost.** None.

Reproducers: worker-with-fresh-plugin-ends-job
