# Writes that need not stop

**Problem.** Each write stopped twice for the tracer, though most destroy nothing: they append, or fill a file that is new. An append took 68 µs in place of 1.4, and the tracer's one thread hashed all of a node's output, at 3 GiB/s.

**Decision.** The tracer *grants* a rank the part of a file that has no old bytes left to save. The rank notes each write there in a *lane*, memory that the two share, and passes the filter by its mark. Every other write still stops, so a missed call is slow and never wrong.

## Options

Only the chosen design was built. The other verdicts come from reasoning, and from a throw-away prototype.

| Question | Chosen | Rejected |
|---|---|---|
| How to catch stdio | A jump at the start of libc's `write` and `pwrite` | A preloaded definition, which stdio bypasses. Patching each `syscall` instruction, as the prototype did, depends on how glibc was compiled |
| When to hash | Before the write | After it, as the prototype did. Most kills of a busy writer fall inside a write, whose bytes would stay unproven |
| Where the notes go | A mapped file in the journal, on ext4, XFS and tmpfs. Elsewhere memory, which the tracer empties every 20 ms and syncs four times a second | A log that the rank writes: another call, and a descriptor that the program may close. A mapped file everywhere: a store can raise SIGBUS on a full Btrfs or NFS |
| What a note holds | The bytes of a short write, so that the tracer makes one record of a whole run. The hashes of a long one | A hash for each, which costs the tracer a record and a system call for each line |
| A checkpoint between the check and the call | All signals are blocked, for two more calls | A flag that the park signal respects. A handler that jumps away leaves it set for ever |
| A bad buffer | Each page is probed by a call that changes nothing | Hashing it blindly, which turns EFAULT into a crash |
| The fence | A grant counts as a write under way, and holds for half a second unless the tracer renews it | Reading the fence at each write |

## Gain

One rank appends on tmpfs. µs for each write, in two alternating runs on a machine with a load of 75 on 32 cores, so trust the CPU time. That of the tracer is not in it.

| | Unprotected, CPU | Before, CPU | Now, CPU | Before, elapsed | Now, elapsed |
|---|--:|--:|--:|--:|--:|
| 80 bytes | 0.63, 0.63 | 12.9, 15.0 | 3.3, 3.2 | 139, 143 | 13.1, 8.1 |
| 4 KiB | 2.3, 2.9 | 16.2, 16.9 | 5.4, 5.4 | 144, 146 | 17.1, 9.7 |
| 4 MiB | 1,785, 2,219 | 2,370, 2,244 | 2,048, 1,856 | 7,075, 8,036 | 6,374, 2,619 |

Of 1,000 lines to a new file, the first 31 stop. What is left of the cost is six small system calls around the write.

## Wrong guesses

- **That one filter decides.** A restored rank has further filters, and one of them stopped the fast path's `statx`. The files were right, and only the test that counts stops showed it.
- **That any process with libmpi could take the fast path.** One that is no rank is parked by another library, which would have left its lane in the image.
- **That a write which stops means a lost grant.** The rank then asked again, and earned a new grant by 32 more stops. NetCDF and HDF5 update a header between appends, so most of their writes would have stopped.
- **That a new query could pick any unused descriptor number.** Two changes picked the same, so a question about a named pipe was read as a report of a full disk. The numbers now come from one list.

## Left

- All writes of children still stop. `writev`, new files and standard output [have since been covered](new-files.md), and so have [headers and parts of a shared file](rewrites-and-shared-files.md).
- A lost node's granted files are replaced by copies, even on a local disk. Its lane shows whether a write was under way, so the undo could do without.

## On an idle machine

`bench/watching.py` on 32 cores, at 988d3596 and 2d9a3cf2. Microseconds, as the median of three rounds; the record had one.

| | Unprotected | Protected | Goal |
|---|--:|--:|---|
| One rank appends a line | 1.0 | 8.7 | 3 more |
| 64 ranks do | 3.1 | 19.5 | 3 more |
| One rank overwrites | 4.0 | 247 | |
| One rank writes to something that is no file | 0.2 | 158 | |
| 4,096 ranks write a file each, and rename it | 347,000 | 543,000 | 1.5 times |
| A step of the model | 1,768 (1,641 to 2,028) | 1,964 (1,930 to 2,047) | 1.05 times |

None of the goals is met.
