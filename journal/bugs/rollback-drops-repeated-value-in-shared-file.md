# A rollback dropped an edit that repeated a value in a shared file

**Showed.** One node wrote `dt=2` and another `dt=3`. The user set it back, and the job overwrote that. After a kill the edit was neither in place nor kept.

**Found by.** A reading of the fix for [the same bug on one node](rollback-drops-edit-back-to-jobs-earlier-value.md) (model-run).

**Cause.** Writes of several nodes may land in any order, so any of them proved a byte to be the job's. On a file server no record had the time that the job's writes had left.

**Failed first.** That bug's first fix took any unknown time for somebody else's. But a node may find a file in the midst of another's write, so rollbacks kept the job's own bytes.

**Fix.** Each burst of writes logs how it has left the file, after its flush (`BurstLeft`). A time is somebody else's if it is later than what every earlier burst has left, whenever that ended. Then only the newest write to a byte proves it.

**Test.** `test_so_it_is_on_a_file_server_and_in_a_file_of_several_nodes`, in `test_overwritten_edits.py`.

**Cost.** One more short record for each burst, which is not synced.

**Left.** An earlier value still passes for the job's if the edit falls inside a burst whose node does not look at the file's time: on a file server, or where nodes keep taking turns, within a second of a write.

Reproducers: rollback-drops-repeated-value-in-shared-file
