# One false "somebody else has changed" on NFS 3

`test_the_server_fails_in_a_rollback_and_then_a_client_is_lost[NFS 3-cut off]` failed once, at 3c66ce13, on an overloaded machine. Rank 1 was killed near step 61.
After the shares, node 1 spent 11 s in the common undo, and ended the job over `shared`, which only the job had changed. **It has not been reproduced.**

**Run**, on three sets of guests, with a build that printed the place of the error. None of these 27 rollbacks failed:

| Rollbacks | Checkpoint | Rank 1 killed | With the server cut off |
|---|---|---|---|
| 9 | As in the test, and later ones | From outside, at steps 49 to 71 | 3 |
| 18 | At steps 16 to 20 | By a timer, up to 0.7 s into step 61 | 6 |

**Only read.**

- The shares ran, so the lead's audit of the common steps had passed. That speaks against a wrong order of records.
- An audited file leaves `audited_` before the undo frees its inode, so a reused number should not meet an old stamp.
- Each node syncs its open bursts before any audit, which should leave no dirty page to move a time.
- No host was evicted, so no share was adopted.

**A possible cause**, now fixed: [two hosts could win one undo](../bugs/two-hosts-win-one-undo.md). Against it, only node 1 reported a wait of 10 s, so a second winner would have been faster than that.
A stale name or attribute on node 1 is not ruled out.
