# A job that rewrote its standard input could not resume

**Showed.** The same command was refused: the folder belonged to a job that "had another standard input".

**Found by.** A model, testing as a user would.

**Cause.** The launcher compares the file's checksum before any undo.

**Fix.** A tracer leaves a note in the checkpoint folder before the job first changes that file. With the note, the launcher leaves the file to the checks of outputs and inputs. An input that a launcher sends to other hosts is still refused, since nobody has its old contents.

**Test.** `test_a_job_that_has_rewritten_its_input_resumes_unless_somebody_else_has_too`, and `test_protect_generated_streams.py`.
