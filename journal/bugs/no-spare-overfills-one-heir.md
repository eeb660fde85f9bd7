# With no spare, a lost node's ranks overfilled one host after another

Ten hosts each had ranks in 55% of their memory, and one was lost. Its ranks all moved to the host with the fewest, which then needed 110%.
The OOM killer ended them there, the host was excluded, and both blocks moved on to the next host, until the job ended.

Placement knew only numbers of ranks. Each host now says how many it can hold, and a plan that fits nowhere waits for a host to join
([joining](../joining.md#when-no-host-has-room)). The nine hosts do have room in all, but ranks that share memory cannot be parted.

Tests: `tests/jobs/protected_jobs/test_protect_joining.py`

Reproducers: no-spare-overfills-one-heir
