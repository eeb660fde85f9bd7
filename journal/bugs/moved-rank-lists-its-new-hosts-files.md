# A moved rank lists files that only its new host had

**Showed.** After a drain, a rank's `part.*` took in a `part.9` that had been left on the spare, with status 0.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** [A node's view](../own-views.md) hides other nodes' entries, but not those from before the job.

**Fix.** Not fixed. To hide such files [broke ordinary jobs](guest-lists-its-new-hosts-leftovers.md).

**Test.** [`moved-rank-lists-its-new-hosts-files`](../../tests/known_bugs/hosts/moved-rank-lists-its-new-hosts-files), which is expected to fail.
