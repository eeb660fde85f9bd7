# A restore forgot seals, protection keys, spent events and a socket's peer

**Showed.** [These were suspected](../suspicions/leads-processes.md), and have now been tried.

| State | After a rollback | Fix |
|---|---|---|
| `mseal` | The memory could be changed again | `smaps` shows the seal, and the restore's last steps seal it. Sealed memory that has been written and cannot be read is named at the save |
| Protection keys | Not run on the old code. Nothing in it allocated a key or gave one to a page | The image has the set of keys and each region's. The saving thread takes all rights, which also removed six special cases for pages that it could not read |
| A spent event of epoll | It came once more | The interest is added first, and its event is taken out. On Linux 6.5 and newer, a checkpoint also no longer writes to an `eventfd`, which gave an edge |
| `SO_PEERCRED`, `SCM_CREDENTIALS` | They showed the restorer's pid, or a real one | The image has each socket's peer. Messages stop for the tracer in a restored process that has set `SO_PASSCRED` |

**Tried.** To learn which edges are waiting, a save could call `epoll_wait` and then arm them again. That changes the running process at each checkpoint, and events are told apart only by the program's own data.
So an edge counts as spent only if its file is ready and the whole set has no event. To drop one that was due would hang the program.

**Test.** `test_sealed_memory_stays_sealed`, `test_an_epoll_set_repeats_no_event_that_it_has_given` and `test_a_socket_shows_its_peers_and_senders_by_their_old_pids`, in `test_protect_kernel_state.py`.
`tests/jobs/in_guests/test_protect_keys.py` runs on an emulated processor, since this machine's has no keys.

**Cost.** On a processor with keys, 15 system calls at each checkpoint. Three for each socket, and two for each edge-triggered interest. None stops for the tracer.

**Left.** A set that had other events waiting may repeat an edge, for a file that is truly ready. A spent one-shot interest in a file that is not ready can still report a later hang-up, since only an event disables it.
A message that was unread at the checkpoint names the restorer as its sender.
