# A resume that could not restore its ranks had already removed results

**Showed.** A model finished, and its wrapper's last step failed. The user rebuilt the program and ran the same command. It was rightly refused, but only after the
undo had removed the result, which nothing could now make again but a run from the start. An upgrade of Tocsin, or an input that had gone, did the same.

**Found by.** A tester of the operator's tools.

**Cause.** The images were first looked at after the undo, since that may bring back files which they need.

**Fix.** Before the first undo of a job that resumes, each restorer inspects its images: their format, their processor, their mapped files, and the inputs that they have open. What it
finds counts as it would in the restore, unless the journals show that the job has itself changed that path. No host undoes before all have passed.

**Test.** `test_a_resume_that_cannot_restore_its_ranks_leaves_the_results_alone` and `test_what_the_job_has_itself_changed_is_no_reason_to_refuse`, in
`tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** A resume compares those files twice. A large mapped input whose time has changed is read twice.

**Then.** Its author noted that a refusal for an open output still followed the undo, and a tester found the same of an inherited offset that would be parted. Both are now looked for beforehand
too: `test_a_resume_that_is_refused_for_an_open_output_undoes_nothing_and_marks_nothing`, `test_an_open_output_that_the_job_has_itself_changed_is_no_reason_to_refuse` and
`test_a_resume_that_would_part_an_offset_is_refused_before_the_undo`. A resume samples each open output once more.
A tester found that this refused a job which had itself moved such a file by way of a bind mount. Any rename or removal of a name on its path now leaves the verdict to the undo:
`test_nor_is_one_that_it_has_moved_by_way_of_another_mount`.

**Then.** That left many refusals behind the undo: for an output that had grown, had several names, shared a name with anything that the job had moved, or had been edited before the job wrote to it again;
for a change on the second of two file systems; for a user's file in a folder that the job had made; for a working folder or a read-write input that had gone; and any by a host with an empty disk.

Each output is now judged by one rule before and after the undo. Beforehand it is seen through the records, as the undo will leave it (`snapshot/files/undo/preview.hpp`). One host also audits each journal
before any is undone. A host with an empty disk finds the journals by the checkpoint's list of outputs. The tests are in `tests/jobs/protected_runs/test_protect_refusals.py`.
A resume now reads and audits the records twice, and each host that has an open output which differs reads them once more. It fences the earlier run even if it is then refused.
The preview walks the records once for each such output. A tester found it making look-ups at each step, 32 s for 500 outputs and 3,000 renames, so they are now remembered.

**Left.** Where the records do not show for certain which file will be at the path, the verdict is left to the undo, since a wrong guess would refuse a sound job for good: after an interrupted undo, an exchange, a move by way of another
mount, or the removal of one of several names ([since fixed](undo-destroys-others-bytes.md)). The audit catches any change after the job's own, so that takes an edit while the job ran.

Reproducers: refused-resume-removes-results, resume-refused-for-an-output-removes-results, late-refusal-still-removes-results, output-moved-through-second-mount-blocks-resume, late-refusal-removes-results, namesake-makes-refusal-late
