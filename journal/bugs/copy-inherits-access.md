# What an undo made anew could be open to other users

**Showed.** Found by reading. In a folder with a default access control list, a private file that an undo replaced by a copy, or a folder that it made again,
got that list.

**Cause.** New files inherit it, and the undo only added the original's own attributes.

**Fix.** The undo removes the inherited lists first. The copy was already reached through descriptors alone.

**Test.** `test_what_an_undo_makes_inherits_no_access_control_list`, in `tests/snapshot/files/test_lost_nodes.py`.

**Cost.** None.

Reproducers: none
