# One lost host lost the checkpoint

**Showed.** Four hosts ran four nodes each. One host was lost, and the job ended with "checkpoint 2 is lost".

**Cause.** The layout took every node to fail by itself, so a parity set could have four nodes of one host.

**Fix.** Each node reports its kernel's boot id and its address up the store's tree, and the root puts the machines into the layout (`protocol/checkpoints/machines.hpp`). There are at least as many groups as
one machine has nodes, and a copy skips the machines that already have one. A job with one node on each machine gets the same sets as before. Parts on disk are now `TOCSINP4`; `TOCSINP3` is still read.

| Rejected | Because |
|---|---|
| Going by names or addresses alone | Two names of one machine would pass for two |
| Going by the boot id alone | Hosts that are containers on one kernel, or clones of one running virtual machine, would all be one, and their nodes would be mixed as before |
| The next node of another machine, for a copy | With two machines, most copies went to the first node of the other |

**Cost.** Groups are only as wide as the job has machines. Sixteen nodes on four machines take 4 times their state in memory instead of 2.3, and on two or three machines 6 times.

**Test.** `test_the_nodes_of_one_host_count_as_one`, `Layout.AnyTwoMachinesMayBeLost...`, and `PartFormatTest.APartOfRelease02IsRead`.
