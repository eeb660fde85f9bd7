# A resume took the job's own stores for somebody else's

**Showed.** A job had a file mapped at one checkpoint, and stored into it and unmapped it before the next. After a resume it was ended when it opened that file, which had "been changed since the checkpoint".

**Found by.** The generated file jobs, on e21f217d.

**Cause.** A cut marked a mapped file as changed for the next version, and then cleared that mark as it read the file for its own.

**Fix.** Each cut marks the files that have been mapped for writing since the last.

**Test.** `test_protect_mapped_outputs.py`.

**Cost.** Such a file is read once more.

Reproducers: unmapped-output-ends-resumed-job
