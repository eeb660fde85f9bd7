# Processes beside a rank ran on through cuts and undos

**Showed.** A wrapper's companion waited in `splice` from a quiet pipe to a file, and the cut waited for that call for good. Another's `open` spanned an undo,
and its bytes were lost.

**Found by.** The review of b32fbab.

**Cause.** Only ranks were parked for a checkpoint, and wrappers ran again before the undo.

**Fix.** Both went with the saving of wrappers. A companion is now parked too, which interrupts its call, and no process runs during an undo, so no `open` can
span one.

**Test.** `test_a_companion_that_waits_in_splice_does_not_hold_up_checkpoints` and `test_a_companions_slow_open_does_not_span_an_undo`, in `tests/jobs/protected_files/test_protect_files.py`.

**Cost.** None of its own.

Reproducers: waiting-splice-hangs-checkpoint, open-during-undo-loses-bytes
