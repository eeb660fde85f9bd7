# A wrapper's plugin in a new folder ends the job

**Showed.** After a rollback to the start, a wrapper compiled its plugin again in another folder. The job ended as for a rebuild.

**Found by.** An earlier check (model-run).

**Cause.** The folder's name gets into the plugin, so it has the first one's name and other bytes.

**Fix.** Not fixed. [The verdicts on images](../suspicions/images.md) have more.

**Test.** [`wrappers-plugin-in-new-folder-ends-job`](../../tests/known_bugs/launching/wrappers-plugin-in-new-folder-ends-job), which is expected to fail.
