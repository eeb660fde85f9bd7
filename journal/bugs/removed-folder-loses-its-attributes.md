# A removed folder came back without its extended attributes

**Showed.** After a rollback the job found a folder's attributes gone. Access control lists are such attributes.

**Cause.** A folder cannot be kept by a link, and was made anew from its mode and owner alone.

**Fix.** The extended attributes of whatever is removed without a link being kept are recorded.

**Test.** `test_a_removed_folder_comes_back_with_its_extended_attributes`, in `tests/snapshot/files/test_names.py`.

**Cost.** None.

**Left.** `lost-nodes-shared-lock-stays`.

Reproducers: removed-folder-loses-its-attributes
