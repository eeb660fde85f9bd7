# A resume lowered the stack limit in silence

**Showed.** Under a lower hard `ulimit -s`, a resumed rank crashed once its stack grew, with no word of why.

**Found by.** The review of b32fbab.

**Cause.** A process cannot raise its hard limit, so the restore took the lower of the two.

**Fix.** It still has to, but says so. To refuse would strand the checkpoint of a program that never needed `ulimit -s unlimited`.

**Test.** `test_a_resume_under_a_lower_hard_stack_limit_says_so` in `tests/jobs/protected_processes/test_protect_ids.py`.

**Cost.** None.
