# In a rollback, a damaged image in the folder was blamed on hosts

**Showed.** The job ended with 127, excluded healthy hosts, and named neither the file nor `tocsin rewind`.

**Found by.** The outside check of bc7f3ddb, on the store (model-run).

**Cause.** [The earlier fix](damaged-image-is-blamed-on-hosts.md) covered only a resume.

**Tried.** To end at a restorer's second complaint. That would also end a job whose fault is that host's memory.

**Fix.** After a complaint, the store reads the file past the host's cache. If it is wrong, it reads it again. The same wrong checksum twice is the file's fault, and so is a file that is missing or short in a subfolder that the host can open.
The job then ends with 1, and names the file and `tocsin rewind`. Any other failure still moves the ranks. A resume follows the same rule.

**Test.** `test_a_rollback_blames_a_damaged_image_on_no_host`, in `tests/jobs/protected_jobs/test_protect_folder_tier.py`.

**Cost.** One or two more reads of an image that has arrived damaged.

**Left.** The job does not go back to an older checkpoint by itself.
