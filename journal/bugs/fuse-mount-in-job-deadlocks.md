# A FUSE server inside the job deadlocked with the tracer

**Showed.** A wrapper mounted an image by FUSE, as container runtimes without privilege do. The job hung at the first file that it opened there.

**Found by.** The review of b32fbab.

**Cause.** The tracer examined the path, which waited for the server, whose answer is a write that waited for the tracer.

**Fix.** A mount of that type is refused at the call, with the cure: mount it before the job, or start `mpiexec` inside the container. Such a mount could not be
restored either.

**Test.** `test_a_change_that_could_not_be_undone_is_refused_by_name`, in `tests/snapshot/files/test_watching.py`.

**Cost.** A job that mounted one and never used it is refused too.

Reproducers: fuse-mount-in-job-deadlocks
