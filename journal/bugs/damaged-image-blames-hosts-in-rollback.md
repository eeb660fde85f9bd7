# In a rollback, a damaged image in the folder is blamed on hosts

**Showed.** The job ended with 127, excluded healthy hosts, and named neither the file nor `tocsin rewind`.

**Found by.** The outside check of bc7f3ddb, on the store (model-run).

**Cause.** [The earlier fix](damaged-image-is-blamed-on-hosts.md) covers only a resume.

**Fix.** None has been built. To end at the first host's word would end a job whose fault is that host's memory, so a second host has to agree.

**Test.** [`damaged-image-blames-hosts-in-rollback`](../../tests/known_bugs/store/damaged-image-blames-hosts-in-rollback), which is expected to fail.
