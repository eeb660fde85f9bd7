# Bugs found by checking from outside

## By fuzzing, attacks and ThreadSanitizer

[security.md](security.md) tells how each was found and cured.

| Bug | Its test |
|---|---|
| Removing an old checkpoint followed a link, and deleted the files behind it | `test_a_link_planted_among_checkpoints_deletes_nothing` |
| Other users could read checkpoints, and sometimes write event logs | `test_another_user_reaches_no_board_channel_port_or_checkpoint` |
| A malformed frame aborted its receiver, or made it index outside an array | `Peer.RefusesFramesThatMakeNoSense`, `TcpLink.AFrameThat*` |
| A revoke of a private group would abort every agent | `Nonsense.ARevokeOfAGroupThatNeverLeavesItsProcessIsDropped` |
| A node index beyond the job read outside a table | `Nonsense.ANodeThatNeverExistedCountsAsEvicted` |
| A host name could be a flag to ssh | `Hosts.NonsenseIsRefusedWithoutBeingExpanded` |
| The event loop bound a misaligned reference | The fuzzer `keeper`, on any input |
| `MPI_Init` failed behind a wrapper that closes descriptors | `test_wrappers.py` |
| A replacement that could not reach `MPI_Init` was replaced for ever | `test_a_program_that_no_longer_reaches_mpi_init_is_an_error` |
| A job could exit with the status of its second death | `test_the_first_death_is_blamed_even_if_its_replacements_are_reaped_sooner` |
