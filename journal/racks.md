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
