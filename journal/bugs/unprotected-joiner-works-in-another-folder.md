# A host joined an unprotected job from another folder

**Showed.** Ranks that started there wrote their results to that folder, and the job ended with 0.

**Found by.** The outside check of e21f217d, on hosts (model-run).

**Cause.** Only a protected job compared working folders.

**Fix.** The folder's real path is among what a joiner must have as a member has. Like the others, it is waived if the members differ in it.

**Test.** `test_a_machine_in_another_folder_is_not_let_in`, in `tests/jobs/faults/test_joining.py`.

**Cost.** None.

Reproducers: unprotected-joiner-works-in-another-folder
