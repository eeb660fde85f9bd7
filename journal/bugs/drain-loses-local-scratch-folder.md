# A rank that moved lost its empty scratch folder

**Showed.** A script ran `mktemp -d` on its host's own disk, for use after the program. The host was drained or killed, or the job resumed on other
disks. The folder was not there, and the job exited with 0 and an empty result.

**Found by.** A tester of the operator's tools.

**Cause.** Only regular files counted as something that a disk holds.

**Fix.** If folders, symbolic links and named pipes are all that a host has made on a disk, the checkpoint lists them. A host that takes the ranks over
and cannot reach that disk makes them again. To refuse instead would have ended jobs that never use such a folder.

**Test.** `test_empty_folders_and_links_on_a_hosts_own_disk_go_with_its_ranks` and the two after it, in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** The roster has one more field. The job ends if the new host has something else under such a name, which a drain [has since come to foresee](drain-ends-job-with-local-link.md).
Over 256 of them count as a file.

**Left.** One that cannot be made, as when the folder above it is missing, only gets a warning. Their times are new. A resume on other disks does not
miss them if there were over 256.

Reproducers: drain-loses-local-scratch-folder
