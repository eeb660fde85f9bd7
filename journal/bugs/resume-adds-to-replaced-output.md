# A resume added old lines to an inherited output that the job had replaced

**Showed.** A job with `3>>table` had replaced that file by `sed -i`, and written on to the old one. Its resume put those lines in the new file, and reported that somebody else had added them.

**Found by.** Its test, which was an expected failure.

**Cause.** The launcher's copy of that output was taken from its descriptor, and given back to the path.

**Fix.** If the path leads to another file by then, the copy is of that one.

**Test.** `test_a_job_resumes_after_it_has_replaced_its_inherited_output`, and `test_it_fills_it_as_the_file_that_the_step_has_put_in_its_place`.

**Cost.** None.
