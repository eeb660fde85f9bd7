# Hosts were told apart by name, and a file by a stale checksum

**Showed.** A rank that had moved read on in the new host's part of the input, with status 0, if both hosts had one name and one device number, or if it had mapped the
part shared from a descriptor that could write. Between containers of different names on one disk, the very same file was refused as another. A drain looked at only
256 files, and so could end a job.

**Found by.** Testers of [the last fix](namesake-passes-for-a-copy.md).

**Cause.** Contents were compared if the host's name or the device differed, and only then. A mapping that could be made writable had no sample. A checksum goes stale
when another node stores to a dirty page.

**Fix.** A file is believed if it is in the same folder under the same running kernel, or has the same inode and time of birth on a lasting disk of a host of the same name
(`snapshot/image/local_file_sample.cpp`). Such a mapping has a sample too. A drain looks at 8,192 files.

**Test.** `test_a_namesake_is_noticed_between_hosts_of_one_name_and_one_device` and the two after it, in `tests/jobs/protected_runs/test_protect_resuming.py`. The second fails on the
old code only if nothing syncs the disk meanwhile.

**Cost.** The format of images has changed. An open input that was replaced, on a host that has since been rebooted, is now refused.

**Then.** Clones of one disk image that had kept one name believed a file that was in the image, and had been overwritten in place: that is what a reboot looks like. But on one disk, a file's ctime is
either the one that the sample saw, or later than the sample. Any other now has the contents compared (`test_a_namesake_is_noticed_between_clones_of_one_disk`). The format of images has changed again.
A clone's file that is overwritten after the checkpoint counts as an input that was edited in place, as it would on the old host.

Reproducers: namesake-on-hosts-with-one-name, namesake-mapped-shared-from-rdwr, stale-digest-of-mapped-output-ends-job
