# A mount between two nodes' starts hid that they had been parted

**Showed.** `test_a_loss_does_not_part_two_nodes_from_each_others_files_unseen` failed once with a sanitized agent. A moved rank missed a file that its neighbour had written to their first host's disk, and the job ended with 0.

**Cause.** Nodes found those that had begun beside them by a hash of their whole tables of mounts. Another test's mount had gone between the starts of the two tracers, as an automounter's can.

A first guess was that a restored rank looks for its neighbours before they have made their lists. Holding one host back by a second did not show that.

**Fix.** Nodes are grouped by their machine's first local mount. Whether two of them began on one disk is then asked for each path.

**Test.** `test_nor_if_something_was_mounted_between_their_starts` in `tests/jobs/protected_runs/test_protect_returning_hosts.py`.
