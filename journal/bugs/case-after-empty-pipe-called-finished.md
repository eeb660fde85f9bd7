# A case was called finished after one whose pipe had brought nothing

**Showed.** After `grep x list | mpiexec …` had found no line, a case with any input exited with 0 and never ran.

**Found by.** A tester of the latest fixes.

**Cause.** An empty file or device was recorded as the input, but a stream only once it had brought a byte.

**Fix.** The end of a stream is always recorded.

**Test.** `test_the_input_of_another_case_may_come_in_another_way`, for an empty pipe.

**Cost.** A later run waits for its own pipe to bring something or end, as it does after `</dev/null`.

**Left.** A tester found that this wait ends a resume whose pipe stays open and silent, as under `ssh host mpiexec …`, though the program reads nothing. Nothing shows that a rank has
read the end of a pipe, and a silent pipe may yet bring another case. That was [cured later](silent-pipe-blocks-resume.md).

**Tried.** A resume, though not a finished job, went on after 2 s of silence. That cured the case. But a job that had read its empty input to the end, and was then given
another that came 5 s late, printed the first case's result with status 0, which is the worse bug. To [trap the reads](offset-moved-by-job-or-caller.md) of descriptor 0 would
not tell the two apart safely, since a program can also learn that its input is empty by `poll`, by `fstat` or through `/dev/stdin`. That was not tried.

Reproducers: case-after-empty-pipe-called-finished, silent-pipe-blocks-resume
