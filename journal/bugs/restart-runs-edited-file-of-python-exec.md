# A restart runs an edited file that Python gives to `exec`

**Showed.** A wrapper's `settings.conf` was edited during an unprotected run. The restart ran the new code, with status 0. So it did for a file that `csh` sources.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** Such a file [looks like any input](restart-runs-edited-sourced-file.md).

**First attempt, dropped.** Only the interpreter knows that it runs what it has read. So a prototype, preloaded by itself, called `PySys_AddAuditHook` before Python 3.11 began. It saw the text go to `exec`, and was dropped for three reasons:

- Under `-X dev` or `PYTHONMALLOC=debug`, Python aborted as it ended, since it frees the hook with another allocator.
- Every audited call pays. `id(1)` took 49 to 61 ns, against 24 to 32, in three runs each.
- `eval` of a data file looked the same, so an edit of such an input would end a restart.

**Second attempt, dropped.** The same hook, added by `Py_AddPendingCall` only once Python had opened a small file. That cured the abort. But `copy.deepcopy` took 7.2 to 7.4 ms against 5.3 to 5.4, in any job that read such a file.

**Fix.** At that same moment, the preloaded library puts functions of its own behind Python's `exec` and `compile`. They compare their text with the last eight such files, and report one that is run. `eval` is left alone.
To rebind the names would be too late, since `exec(open(path).read())` has already looked `exec` up.

The first form of this opened and mapped the file again to compare it. That released the program's `fcntl` locks on it, and gave SIGBUS if another rank cut it meanwhile. A file is now known by a hash of its first 4 KiB, read through the program's own descriptor as that is opened.

`csh` moves a sourced file to another number as `dash` does, so it only had to count as a shell. It opens files through `__open64_2`, which had no stand-in.

**Test.** `test_a_file_of_any_name_counts_if_python_runs_it` and the one before it, and the last case of `test_a_script_that_a_wrapper_calls`, in `tests/jobs/same_code/test_changed_scripts.py`. Python 3.11 and tcsh were run.

**Cost.** Without `--protect`, Python takes about 15 µs to open and close a file outside the system's folders, against 10, and then reads up to 4 KiB of it. Nothing else is slower.

**Later.** A restart was refused after a driver had run and rewritten `state` in each of two folders. A process remembered only the relative names that it had reported as written, so the second was never released.
It now remembers each with its inode, which takes one `fstat` for each open to write. The test is `test_the_job_may_rewrite_files_of_one_name_in_several_folders`.

**Left.** A text that the program changes before it runs it is [an input](../limits.md#code-that-looks-like-input). So is the first such file of a process, if another thread runs it before the main one has executed any Python.
