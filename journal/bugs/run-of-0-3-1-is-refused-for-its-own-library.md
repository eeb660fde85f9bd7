# A run of 0.3.1 was refused because the upgrade had replaced its library

**Showed.** `test_a_run_of_0_3_is_handed_over_to_its_copy[0.3.1]` failed once in four runs of the gate: "somebody else has replaced libtocsin-family.so, which the job was reading".

**Cause.** A save has each library open for a moment, and the tracer of 0.3.0 and 0.3.1 could take that for an input. The hand-over vouched for those libraries only to 0.3.0.

**Fix.** It does so to both.

**Test.** `test_a_library_that_a_save_had_open_is_no_input_of_the_run[0.3.1]` forces it, against that release's real build.
