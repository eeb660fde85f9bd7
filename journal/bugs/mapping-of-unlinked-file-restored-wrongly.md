# Some state was neither restored nor noticed

**Showed** After a rollback a hidden mapping of an unlinked file was zeros, a shared one no longer followed the file, and System V
semaphores and queues had not gone back. The status was 0.

**Found by.** The review of b32fbab.

**Cause** Pages with no access were saved only if written, a read-only mapping was always copied, and System V's objects have no descriptor.

**Fix** A mapping of an unlinked file is copied up to the file's end, whatever its protection. A shared one is an obstacle while the process
can write to the file. The tracer refuses System V's operations by name.

**Test** `Memory.AHiddenMappingOutlivesItsFileToo`, `Refusals.AMappingThatFollowsWritesToAnUnlinkedFileIsNamed` and
`test_a_change_that_could_not_be_undone_is_refused_by_name`.

**Cost** A protected job that uses System V semaphores or queues now ends at the first use.

Reproducers: mapping-of-unlinked-file-restored-wrongly, system-v-objects-not-rolled-back
