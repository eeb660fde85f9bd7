# A rollback's second run of a wrapper destroyed results

**Showed** `rm -rf run; mkdir run; cd run; model; cp *.nc ..` lost its results, with status 0. A rollback that failed left what `rm -f restart.*` had removed.

**Found by.** The review of b32fbab.

**Cause** A rollback ran the job's command again, before the files had gone back, and undid its changes afterwards.

**Fix** The wrapper is [saved with its rank](../wrappers.md), and no longer runs again. Nothing of the job runs until every rank is restored.

**Test** `test_a_script_keeps_its_variables_its_folder_and_its_files` and `test_a_rollback_that_fails_leaves_the_files_as_the_fault_did` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost** Each process around a rank adds an image to the checkpoint, and its saving to the pause. Every checkpoint takes three exchanges with the tracer for each rank, and every restore one more `execve`.
The format of a shard and of the roster has changed. A wrapper that is linked statically or starts a container is refused, and a background process that computes, or cannot be saved, puts checkpoints off.
After a rollback, each `stat` by a script or its commands stops for the tracer.

Reproducers: failed-rollback-destroys-outputs, wrapper-left-in-removed-folder, wrapper-decides-on-later-files
