# A drain was refused though the shared folder had room

**Showed.** It said that the others would have no room for checkpoints. After a kill of the same node, the job went on and saved into the folder.

**Found by.** The outside check of a61e0e5b, on the core (model-run).

**Cause.** The trial of the room counted the folder only once an image had gone there.

**Fix.** A host that lacks room of its own asks whether the folder is shared and has it. A move without a halted checkpoint still goes by the store's estimate, which leaves the folder out.

**Test.** `test_a_drain_counts_on_a_shared_folder_that_has_no_image_yet`, in `tests/jobs/protected_runs/test_protect_moves.py`.

**Cost.** None.

Reproducers: drain-refused-though-folder-has-room
