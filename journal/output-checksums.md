# Comparing outputs between runs

**Problem.** A resume compared an output of over 64 KiB by its size, its time and eight samples. An edit that kept the time passed, and so did any edit of a file that the undo had touched, since the undo sets the time back.

| Option | Verdict |
|---|---|
| The inode and the ctime alone | An undo or a copy moves them, so ordinary resumes would be refused. They are kept as a short cut: such a file is not read |
| Follow the ctime through the undo records | The chain breaks at a crash in a write, and with two writers |
| One checksum of the whole file | A history file that grows would be read whole at each checkpoint, by each host that writes it |
| Add up the hashes that the write log already has | No reading, but they are wrong for moved appends, mappings and writes that race, and each wrong one refuses a resume |
| Read after the ranks have gone on | The file changes meanwhile, so the reader needs all hosts' new undo records to see it as it was |
| **A checksum for each MiB, read at the cut by the host that has changed it** | The recorder knows the ranges. A resume merges all hosts' lists, and the newest checksum of a block holds |

Only the last was built. The notes take 32 bytes for each MiB, and a run of holes takes one entry and no reading.

## Shared files

On a file server a host reads only the ranges that its own calls have written. A block that it shares is read past its cache. Of two hosts that note one block at one checkpoint, the later has seen both, so either checksum passes.
That replaced a rule which accepted any file with several writers by its size and time.

Bytes that no host has written are read by a host that finds the file older than the job, or finds at most 16 MiB of them. Otherwise they are unknown, and the resume names `--same-files`.

## Cost, and what is left

The pause grows by the time to read what the host has written since the last checkpoint, mostly from its cache. Only jobs with `--checkpoint-dir` pay it.
A large file is read on up to 16 threads, since the ranks are parked. Many small files are still read one after another.

With one rank that had written a new file of 1 GiB on ext4, on four cores of a busy machine, in turns:

| | The pause, in ms |
|---|---|
| Eight samples | 14, 13, 9 |
| Every block | 50, 44, 64 |

The same checkpoint then takes about 500 ms to be confirmed, with the ranks running. One thread was not timed, nor was a file server.

- A rename in a job of several hosts makes the renaming host read the whole file, since the others' checksums are filed under the old name. Filing them by inode would spare that.
- After the working folder has been copied, every host reads every closed output at the resume.
- Somebody else's edit in the middle of a large output, while the job runs and writes elsewhere in it, now refuses the resume even if a checkpoint came after it.
