# A folder that a rollback had touched looked the newest

**Showed.** A program went on from its newest restart folder, and kept the last three. After one kill it took an old one, removed a newer, and exited with 0 and a wrong sum.

**Found by.** A check of the promises.

**Cause.** No record had a folder's time. Each name that the undo made or removed gave its folder the present one, and so did a copy that took a file's place.

**Fix.** Each record of a name has its folder as it was before the call, and undoing it sets that time. The oldest record is undone last, and was read before any node changed
the folder. A folder or a symbolic link that is made anew gets its old time, and `utimensat` on either is recorded.

A time that is set back leaves the ctime later, as a rename does. So a plugin's folder would have [passed for moved](log-beside-plugin-ends-job.md). The process now asks its tracer whether the ctime is an undo's.

**Then.** A tester found that this hid a file that somebody else had added, from Python's importer, which lists a folder again only if its time has moved. A call's end now has the time that it left, and an undo keeps any later one.
Another found that left out where the job had set the folder's time itself, as `cp -a` does. There an undo keeps any other time: `test_it_does_so_if_the_job_had_set_its_time`.
That still missed a change in the same tick of the file system's clock as a call of the job's. An undo now ends by looking for files that were born among those calls and are not the job's:
`test_it_does_so_if_their_new_file_fell_in_the_same_tick_as_a_call_of_the_jobs`. It costs up to 4,096 looks at a file.

**Test.** `test_the_times_of_folders_and_links_go_back`, `test_a_folder_keeps_the_time_of_somebody_elses_change` and `test_a_rollback_of_such_a_log_does_not_either`. The random and the racing tests of the undo now compare the times of folders and links too.

**Cost.** Format: records of names are about 50 bytes longer for each folder. Each such call looks at its folder twice, which on a file server is two more round trips, and its undo sets a time.
To set the time of a folder now needs a record, as it does for a file, so on a full disk it ends the job.

**Left.** Only a folder's owner can set its time. A change of somebody else's in the same tick as a call of the job's is still missed if it is a removal or a rename, if the folder is large, or if files have no times of birth. Only a listing from before would show those, and

**Then.** [A hash of the names](same-tick-removal-loses-its-time.md) now shows that.
every node would have to take one of every folder that it writes to, after each checkpoint. The time moves again as soon as the job repeats that call.

Reproducers: restored-folder-looks-newest, folder-time-hides-outsiders-file, touched-folder-hides-outsiders-file
