# A rank that moved could run another rank's build of a library

**Showed.** Two hosts had different builds of one library. After the loss of one, its ranks started again with the other's build, and the job ended with 0.

**Found by.** Reading. The manual listed it among the changes that are not noticed.

**Cause.** A rank from another host was taken to have had all of the job's libraries, since a table of every rank's files would cost a flood from each node.

**Fix.** Once the job has loaded two builds of one name, each host announces which of its ranks had which (`agent/code/rank_builds.hpp`). A rank that moves is held to its own, and goes round a host that lacks it, or the job ends with 127.

**Cost.** Nothing if the hosts are alike. Otherwise one flood from each host for each such library, and a job that used to go on with the other build now ends.

**Left.** A host that is lost within about 20 ms of the second build's first use has not told.

**Test.** `test_a_rank_that_moves_must_find_its_own_build_of_a_library`, in `tests/jobs/same_code/test_same_code.py`.
