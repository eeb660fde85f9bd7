# `tocsin await` released the file that a job was still printing to

**Showed.** `mpiexec --protect … >result` on several nodes. Once the job had printed nothing for a checkpoint, `tocsin await result` gave 0.

**Found by.** An attack on 365049d2 (model-run).

**Cause.** A host's list of held files had its agent's descriptors. Only in a job of one node is that the process which writes the file.

**Fix.** The launcher tells the hosts the inodes of its streams, and each list has them.

**Test.** `test_nor_is_one_that_takes_the_jobs_standard_output_or_error`.

**Left.** In `mpiexec … | tee result` the job never has the file, and no outsider's descriptor is listed.
