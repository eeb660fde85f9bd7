# A flush was confirmed without its parts

If the checkpoint folder was removed or renamed during a flush, the early nodes' parts went with it, and a later node made the folder again
for its own. Every node then wrote the commit record there, so a version with one part of three was confirmed on disk. Each later flush
was refused, since the disks held a minority of that version.

A node now reports its commit record only if its own part lies beside it (`Folder::require_part`). Otherwise the flush fails, or goes round
that node, and the next one succeeds.

One removal at a random moment showed it in 3 jobs of 149. `test_a_folder_that_was_removed_is_made_again` now makes 40 in one job, each as a flush begins.
