# On NFS a rollback could not put back an output that had been moved just after its close

**Showed.** `test_a_login_node_may_use_finished_files` ended with "It has gone" in about half of its runs.

**Cause.** A burst of writes ends a second or two after the last one. The tracer then compares the file's stamp with the one at its close, to learn whether the job has opened it again.
On a file server it asked by the old path. A file that had moved gave an empty stamp, so the log had a reopening, and a close with that stamp. The undo took the file for unfinished.

**Fix.** It asks through the burst's own descriptor.

**Test.** The same. Its login node now moves the files as soon as they are closed.

**Left.** The close itself is still noted by path. If the move comes before that, a file that the job has only added to counts as reopened, and the rollback ends the job.
