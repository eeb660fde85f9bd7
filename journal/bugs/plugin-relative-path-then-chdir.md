# A replacement ran another build of a plugin

**Showed.** A plugin was rebuilt and a rank was killed, and the job exited with 0 and a wrong sum. The plugin had been opened by a relative path before a
`chdir`, or opened and closed by another plugin, or had its mode changed, or kept its build ID, or was reached by a link that moved to another name.

**Found by.** The review of b32fbab.

**Cause.** Builds were known by their IDs and matched by their names. A file that seemed removed, or had a late change time, was exempt for good.
Only objects that were loaded before `libmpi` had their `dlclose` watched. And the job compared no file beyond its first 4,096.

**Fix.** [A new rule](../same-code.md#one-rule-contents-and-the-ranks-own-past), with no names. A rank finds each file through `/proc/self/maps` and takes a checksum of it.
Generated builds are remembered too, and only they are limited in number. The symbol `dlclose` itself is redirected. Contents also tell a `touch`, which used to
end the job, from a write.

An attack found that the file by which a rank reads a server's clock was made again for each plugin of a read-only folder, and that under `--protect` the
loss of a node during that ended the job. Each folder is now tried once, and a protected rank makes no such file with a name.

Another found that an image still knew a library by its build ID, so that a resume went on in one that had been patched. An image now holds a fingerprint of all that is
loaded from it (`snapshot/image/file_identity.cpp`).

**Test.** tests/jobs/same_code/test_same_code.py, and `test_a_library_is_not_known_by_its_build_id_alone` in tests/jobs/protected_runs/test_protect_resuming.py.

**Cost.** Each rank reads its program and libraries in `MPI_Init`, and each plugin once; so does each agent, in the background. That takes about 0.2 s for a
gigabyte in the page cache. `dlclose` reads `/proc/self/maps`. The messages about code have changed, between rank and agent and among agents.
Under `--protect` each process reads its code again at its first checkpoint and at each restore, and the format of images has changed.

**Left.** [The manual](../../docs/running.md#when-files-change-during-a-run) lists what is not noticed ([since mended](restart-ran-other-code.md)).
We tried to compare every Python file beside the script. That caught an edited module, but an edit of a `plot.py` that the job never read then ended it at its next restart, so it was undone.
To know which files an interpreter has read, the runtime would have to trace unprotected jobs, or call into each interpreter. That is a redesign, and was not tried.

Reproducers: plugin-relative-path-then-chdir, plugin-closed-by-plugin, plugin-exempt-after-chmod, plugin-patched-same-build-id, plugin-link-to-other-name, resume-runs-patched-library
