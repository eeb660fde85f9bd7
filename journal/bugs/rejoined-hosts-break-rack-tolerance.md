# After two hosts had rejoined, four neighbours that were safe to lose ended the job

**Showed.** Hosts 0 to 3 of a fresh job of 20 could lose power together. Once hosts 1 and 10 had rebooted and joined again, the same loss ended the job with "checkpoint 5 is lost".

**Cause.** Nodes were dealt to the groups in the order of their indices, and a host that joins gets the next unused one. Each gap also moves all later nodes to another group. Three of the four came to share one.

**Rule.** Nodes are dealt in the order of the host list. Each reports its place there beside its boot id, and the root numbers the machines by place (`protocol/checkpoints/machines.hpp`).
The layout already sorted its nodes by machine, so its format is the same, and stored layouts give the sets that they gave.

| Rejected | Because |
|---|---|
| Each node sorts by its own copy of the host list | A layout on disk is read by a job with other hosts, and must say by itself who holds what |
| Recognising a host by its address or name | With `--node-index`, a stand-in may take a place under another name, and a list may repeat one |
| Giving a host its old index back | An id is never revived |

**Cost.** About 20 bytes of the layout for each host that is in the job under a later index. Checking a layout no longer lists the nodes of each machine, so it costs by those and not by the job's size.

**Left.** The tolerance follows the number of groups, which falls with the job: 19 nodes are one group.

**Test.** `test_a_fifth_of_the_host_list_may_be_lost_after_hosts_have_come_back`, and `Layout.AnyFifthOfTheHostListInARow...`.
