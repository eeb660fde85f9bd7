# A skip doubled the header of an output that the step had rewritten

**Showed.** `echo head >table; mpiexec --step ... 3>>table`, with a `sed -i table` in the step, had its header twice after a skip.

**Found by.** A model, testing as a user would.

**Cause.** The copy was of the whole new file, and a985c761 forgot what the old one had held. The skip added the copy to that.

**Fix.** The old digest stays. A skip replaces the contents only if they have that digest, leaves a file that the step or a later one has made, and otherwise refuses by name.

**Test.** `test_so_does_one_that_holds_a_file_open`, for "a header", and `test_a_file_that_it_has_rewritten_is_refused_if_the_script_now_begins_that_otherwise`.

**Cost.** A header that differs in each run, and that the step rewrites, is refused. The skip writes in place, so the script's later writes to that descriptor reach the table, where the plain script's would go to a removed file.
