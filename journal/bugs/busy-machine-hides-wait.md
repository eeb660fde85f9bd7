# Another program's traffic hid a wait for the network

**Showed.** The whole network lost 30%, and the job all but stood still. Nothing was reported while another program on each host sent 10 MB/s.

**Found by** trying a suspicion.

**Cause.** Links trickle behind a sound, full port too, so [a busy machine's trouble is put down to load](../last-resort.md#waits). That went by all that the machine's interfaces moved.

**Fix.** The excuse now also needs the job itself to move 512 KiB a second on that node. The ranks count their bytes in both transports, and add them to the board at each tick. The checkpoint server counts its own.

**Test.** `test_a_wait_is_reported_though_other_programs_keep_the_hosts_busy` in `tests/jobs/network/test_gray_failures.py`. No job under the history checker's hostile loads was told of a link.

**Cost.** An addition for each record, and a new version of the board. A job that another program crowds out of a sound port is now told that it waits for a link, as it does.

Reproducers: busy-machine-hides-wait
