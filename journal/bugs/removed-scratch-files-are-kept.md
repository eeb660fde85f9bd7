# Scratch files were kept as earlier results

**Showed.** A model listed its output folder, from which an archiver took finished months. After a fault it ended with the right results, and with 103 files in `tocsin-kept-*`. It had itself removed 94 of those before the fault.

**Found by.** [A check of gone inputs](../check-of-gone-inputs.md) (model-run).

**Cause.** The undo brings a removed file back before it undoes that file's creation, and it kept all that it destroyed. Such bytes are dropped only if a checkpoint finds them in their file again.

**Fix.** A file that the job had removed is no result, and is not kept.

**Test.** `test_a_scratch_file_is_no_result`.

**Left.** The scratch files that the job still had at the fault stay kept. At the end, nothing tells one that the job has made and removed again from a result that it no longer makes.
