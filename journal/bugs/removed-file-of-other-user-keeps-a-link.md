# Another user's removed file keeps a link

**Showed.** With no fault, a protected job removed another user's file that it had open. `fstat` counted one link.

**Found by.** The outside check of e21f217d, on files (model-run).

**Cause.** The journal [keeps such a file by a link](removed-open-file-still-has-a-link.md), since a copy would have another owner.

**Fix.** Not fixed. One try had every `fstat` stop for the tracer, which took the journals' links off the result if the descriptor's name was gone. That cured this case and [seed 28277](open-file-counts-a-link-too-many.md).
But a rollback of one rank then woke the tracer 89 to 93 times, against 59 before, where `test_protect_costs.py` allows 79. With most of the restorer's own calls exempted it was 68 to 74, which leaves that test too little margin.
The next step is to exempt the rest of them, which go through the C library.

**Test.** [`removed-file-of-other-user-keeps-a-link`](../../tests/known_bugs/files/removed-file-of-other-user-keeps-a-link), which is expected to fail.
