# A new case in an inherited file was resumed as the old one

**Showed.** A rank read `3<case` and closed it. The user edited the case after a stop, and the resume gave the old case's result with status 0.

**Found by.** The outside check of 3982b716, on files (model-run). Its reproducer is `edited-inherited-input-resumes-old-case`.

**Cause.** The launcher accepts the same path, since the file may be the caller's own list. No rank had opened the file, so the tracer did not know it as an input.

**Fix.** A thread's first read or mapping of an inherited file counts as opening it. So `pread` and `mmap` are trapped too, for those descriptors. A file that the job has not read may still change.

**Test.** `test_an_inherited_file_is_an_input_once_it_has_been_read`.

**Cost.** In a job with inherited files, `pread` and `mmap` stop for those descriptors' numbers, as `read` did.
