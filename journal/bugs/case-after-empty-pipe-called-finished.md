# A case was called finished after one whose pipe had brought nothing

**Showed.** After `grep x list | mpiexec …` had found no line, a case with any input exited with 0 and never ran.

**Found by.** A tester of the latest fixes.

**Cause.** An empty file or device was recorded as the input, but a stream only once it had brought a byte.

**Fix.** The end of a stream is always recorded.

**Test.** `test_the_input_of_another_case_may_come_in_another_way`, for an empty pipe.

**Cost.** A later run waits for its own pipe to bring something or end, as it does after `</dev/null`.

**Left.** A tester found that this wait ends a resume whose pipe stays open and silent, as under `ssh host mpiexec …`, though the program reads nothing. Nothing shows that a rank has
read the end of a pipe, and a silent pipe may yet bring another case. Going on after a while would bring the wrong answer back, which is the worse bug. So it is a known issue.

Reproducers: case-after-empty-pipe-called-finished, silent-pipe-blocks-resume
