# A part that another host had renamed was never synced

**Showed.** On a shared FUSE file system, each rank wrote `new/part-R`, and rank 0 renamed `new`. After a power cut of the file server the job was
"already finished", and the other host's part was empty. So was a file that had been appended to through a removed name, while it had another.

**Found by.** A tester of the operator's tools.

**Cause.** A networked file is synced when its burst of writes ends, up to a second later. The tracer opened it anew for that, from a handle which
FUSE resolves by the old name. It found nothing there, or another file, and went on in silence.

**Fix.** On FUSE a burst opens its file as it starts, and syncs through that descriptor. It lets go before the job removes the name, which the server
would otherwise only hide.

**Test.** `test_a_cut_syncs_a_file_that_has_lost_its_name`, in `tests/snapshot/files/test_cached_folders.py`, with a real power cut.

**Cost.** On FUSE, one more open descriptor for each file that is being written.

Reproducers: part-renamed-by-another-host-not-synced
