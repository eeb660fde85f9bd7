# No program with LLVM's OpenMP survived the loss of a node

**Showed.** The job ended, saying that the lost node held the only copy of `/dev/shm/__KMP_REGISTERED_LIB_PID_UID`.

**Found by.** The review of b32fbab.

**Cause.** That runtime leaves the marker as it starts, to notice a second copy of itself in the process. It counted as output.

**Fix.** Files of that name are not rolled back, in whichever folder the runtime puts them. Other files in `/dev/shm` may be data that the program reads later,
so they still count.

**Test.** `test_openmps_marker_is_not_missed_with_a_lost_nodes_disk`, in `tests/snapshot/files/test_names.py`.

**Cost.** A rank that is killed before its first checkpoint leaves its marker behind, as it does without `--protect`.

Reproducers: clang-openmp-cannot-lose-a-node
