# A job that failed left hidden files

**Showed.** The undo folder stayed after a failed start, or a kill of the only tracer or agent, or of `mpiexec`. So did a copy that had filled the disk, and a
shared file pointer's file after `MPI_Abort`.

**Found by.** The review of b32fbab.

**Cause.** Only an agent that saw the job end, or the last of all nodes to leave, removed the journal. Only `MPI_File_close` removed the pointer's file.

**Fix.** An `mpiexec` that ran all of the job's nodes removes the journals once they are gone, and so do agents whose job dies with it. An agent that cannot
start leaves the journal as any other does. An undo removes a copy that it cannot complete. A rank tells its agent of a pointer's file, which the agent
removes if the job ends first, unless the job may resume.

**Test.** The last three in `tests/jobs/launching/test_leftovers.py`, and `test_a_copy_that_fails_is_not_left_behind` in `tests/snapshot/files/test_lost_nodes.py`.

**Cost.** A rank sends its agent two messages for each file whose shared pointer it uses, so `libmpi` and `mpiexec` must both be of this version.

Reproducers: undo-folder-is-left-behind, failed-start-leaves-undo-folder, full-disk-in-undo-leaves-copy, pointer-file-left-after-abort
