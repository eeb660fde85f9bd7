# An image beyond repair in memory ended a job that had it on disk

**Showed.** Under `--protect`, with a rank's image and its parity damaged in memory, the next rollback ended the job with "no good
copy", though that checkpoint was whole in `--checkpoint-dir`.

**Found by.** The review of b32fbab, which suspected it but had no reproducer.

**Cause.** Only a restorer reads an image, in the last phase of a rollback, and a failure there was final. The one retry that
earlier phases had was spent for the life of the view. A search of the disks also skipped shards whose damage nobody had noticed
yet.

**Fix.** An image that the store cannot give begins the rollback again, in any phase, and the retry is renewed once the job has
resumed. By then every node knows of the damage, so they all turn to the disk. Each verifies its shards before that search.

**Test.** `tests/jobs/protected_runs/test_protect_damage.py`.

**Cost.** A search after damage reads the node's shards once more.

Reproducers: none
