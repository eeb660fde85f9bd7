# A guard page in an MPI window made every checkpoint useless

**Showed.** Checkpoints were confirmed, and each restore ended with "there is no room for its shared memory".

**Found by.** A model, testing as a user would.

**Cause.** One rank saved the window as private memory, without the bytes of its inaccessible pages. After the restore it wrote the whole window to a file, and got `EFAULT`.

**Fix.** Windows go [by the same path as any other mapping](../windows-in-images.md). The bytes beneath `PROT_NONE` and `MADV_GUARD_INSTALL` are saved too.

**Test.** `test_each_try_gives_a_checkpoint_that_restores_the_same_memory` in `tests/jobs/protected_jobs/test_protect_generated_memory.py`.

**Cost.** Images have a new format, `TocsImgM`. An older run goes on under the build that its folder keeps.
