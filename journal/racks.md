# Parity that outlives a rack

## The problem

A group can lose two nodes. Groups are dealt [in the order of the host list](bugs/rejoined-hosts-break-rack-tolerance.md), which covers a run of up to a fifth of the job.
A larger rack, or one whose hosts alternate with others in the list, took the checkpoint with it, and nothing had warned of that.

## Options

| Option | Outcome |
|---|---|
| More parity for each group | RAID 6's code has two. A third needs another code, another data path and another format on disk. Not built |
| Always copies | Six times the state, for every job that names racks |
| **Deal nodes rack by rack, and form more groups only if a rack would have three in one** | Chosen (`protocol/checkpoints/rack_cover.hpp`). Copies serve where such groups would have under four nodes |

The memory for two versions, over the state, by arithmetic:

| Racks, and nodes in each | Memory |
|---|--:|
| 10 of 30 | 2.5, as without racks |
| 4 of 5 | 3 |
| 2 of 10 | 4 |
| 2 of 5 | 6 |

The root checks each node's room before it chooses a dearer layout. It asks for more to come back to that layout than to keep it, so that a job near the limit does not waver.

A layout names its racks, so that a part on disk says by itself who holds what. Parts are therefore `TOCSINP6`, and older ones are still read. Equal racks take under 40 bytes for 12,500 nodes. Racks that alternate in the list take bytes for each node.

## Checks

`tests/protocol/checkpoints/racks_test.cpp` checks the layout for random racks, losses and joins, and `tests/jobs/protected_jobs/test_protect_racks.py` loses racks of real jobs. `tocsin-sim sweep named-racks` loses whole racks among crashes, notices and power cuts, and checks after every event that one could be lost. 400 seeds pass. With the racks' names hidden from the stores, 45 of 100 fail.

## An hour of faults

`TOCSIN_MINUTES=60 pytest -s tests/jobs/protected_jobs/test_protect_rack_faults.py` takes twenty hosts in four racks through random faults, under ssh and `--readmit`, as an ordinary user. Each has one small rank, and a checkpoint is taken every 5 s.
The runs lasted 66 minutes with a shared folder, 63 with one on each host, and 48 with none. All ended with 0 and the right files. Their builds were up to 40 minutes of work apart, and only the last had the second login to a silent host.

These are seconds, as median / worst. The three runs shared four cores with each other and with other tests, and the worst figures came when that machine's load was over 200. No return lost work.

| Folder | Fault | Times | Stopped | Work lost | Stopped at the return |
|---|---|--:|--:|--:|--:|
| shared | A host loses power | 10 | 7.0 / 34.6 | 2.1 / 3.6 | 4.4 / 30.6 |
| shared | A rack loses power | 10 | 6.2 / 13.0 | 2.4 / 3.8 | 2.5 / 34.5 |
| shared | A rack is cut off | 10 | 7.2 / 21.7 | 3.4 / 3.6 | 6.5 / 37.3 |
| shared | Notice to 5 | 10 | 3.2 / 33.5 | 0.0 / 0.0 | 6.2 / 28.8 |
| shared | Notice to 10 | 10 | 4.5 / 20.7 | 0.0 / 0.0 | 6.2 / 34.7 |
| shared | Notice to 15 | 10 | 5.0 / 13.6 | 0.0 / 0.0 | 6.3 / 40.7 |
| shared | Three racks lose power | 10 | Until they return | 3.1 / 13.2 | 24.0 / 45.2 |
| own | A host loses power | 11 | 7.0 / 10.0 | 3.6 / 4.6 | 3.2 / 19.8 |
| own | A rack loses power | 11 | 6.4 / 8.0 | 3.0 / 4.2 | 2.7 / 6.1 |
| own | A rack is cut off | 11 | 6.1 / 11.5 | 2.2 / 4.6 | 5.2 / 7.6 |
| own | Notice to 5 | 11 | 2.9 / 5.6 | 0.0 / 0.0 | 2.6 / 15.4 |
| own | Notice to 10 | 11 | 2.5 / 6.2 | 0.0 / 0.0 | 3.9 / 6.3 |
| own | Notice to 15 | 11 | 4.2 / 6.6 | 0.0 / 0.0 | 3.1 / 4.9 |
| own | Three racks lose power | 11 | Until they return | 2.6 / 3.8 | 22.9 / 25.8 |
| none | A host loses power | 10 | 9.7 / 11.9 | 2.1 / 5.0 | 4.7 / 20.6 |
| none | A rack loses power | 10 | 8.8 / 9.2 | 2.0 / 4.4 | 5.9 / 7.8 |
| none | A rack is cut off | 10 | 8.6 / 11.2 | 3.4 / 4.2 | 6.3 / 9.1 |
| none | Notice to 5 | 10 | 6.2 / 7.2 | 0.0 / 0.0 | 6.1 / 8.4 |
| none | Notice to 10 | 10 | 4.9 / 8.4 | 0.0 / 0.0 | 5.8 / 10.8 |
| none | Notice to 15 | 10 | 3.9 / 5.8 | 0.0 / 0.0 | 5.0 / 10.3 |

For three racks, the last column runs from their return to the first step. Its median is within the aim of 30 s, and its worst is not. A rack's loss stops the job for about as long as one host's.
The first runs with a folder on each host and with none failed after 21 and 30 minutes, since [hosts that had notice stayed out](resuming-after-a-lost-majority.md#hosts-that-had-notice).
