# An NFS client opened a file that another had replaced

**Showed.** With no fault, rank 0 renamed a new file over an old one, and after a barrier a rank on another host read the old contents. The unprotected job read the new. It was found by reading, and then shown on Linux's NFS 3.

**Cause.** A client believes a cached name for up to a minute. At `open` it asks the server about the file, and looks the name up again only if that file is gone. The journal keeps a replaced file by a hard link, so it was not gone.

**Fix.** Before such an `open`, the tracer has the client compare the file's folder with the server's.

**Test.** `test_a_client_opens_the_file_that_another_has_just_renamed_into_place`, in `tests/jobs/in_guests/test_protect_nfs_turns.py`.

**Cost.** One more call to the server for each `open` of an existing file in a folder that the user can write.

**`execve`** had the same fault, and now gets the same call. A first attempt to show that had failed, since its program was so small that the journal kept a copy and not a link.
With one of 9 MiB, another host ran the old program on NFS 3 and 4.2. `test_protect_nfs_outsiders.py` checks it.
