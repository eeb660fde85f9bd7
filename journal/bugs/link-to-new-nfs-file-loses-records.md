# A file that was created on NFS through a local link lost records

**Showed.** The other hosts' records were zeros, with status 0.

**Found by** a model, testing as a user would.

**Cause.** The file did not exist yet, so rank 0 judged the file system by the folder of the link, and wrote whole cached pages back.

**Fix.** It follows the links to the folder in which the file will appear.

**Test.** `test_no_hosts_cache_hides_what_another_has_written`, on the kernel's NFS.

**Cost.** None.
