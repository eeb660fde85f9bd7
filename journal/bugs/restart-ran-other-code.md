# A restart ran other code than the job had begun with

**Showed.** Each of these had status 0:

1. A Python module, or a script that a wrapper calls, was edited. The restart ran the new one.
2. A folder with another build of a plugin was moved to the head of the program's own search list, and then written to. The restart loaded that build.
3. By reading: a wrapper chose among several programs, and a node was lost within 250 ms of its ranks' `MPI_Init`. They could be replaced by any of those programs.

**Cause.** Only loaded code and the command line's scripts were recorded. A folder whose two times were equal was taken to have only had a new entry, unless a known search path led there.
And a rank of which nothing had been heard was taken to have run any program.

**Fix.**

1. The preloaded library reports each script that a process opens, and the agent announces its checksum (`agent/code/script_record.hpp`). It reports writes and renames too, since a job may keep its state in a script.
   The report has the file's size and time, so an edit that comes before the agent has read the file is not taken for the original.
2. A plugin of the same name stands in for the old one unless it is proved not to have moved: no part of its path has a new ctime, but for folders that are known by their inodes (`agent/code/known_folders.hpp`).
   That deleted the rules about equal times, search paths and packages, and a query to the tracer.
3. A host announces its ranks' programs as soon as the last has started. If the job has several, a rank of which nothing was heard is not replaced.

**Rejected.** To judge a script by its age alone, with no record: jobs write their own scripts, and would be refused. To refuse every new plugin of an old name: a farm whose tasks have `case*/plugin.so` is ordinary.
To hold `MPI_Init` until its program is announced: a host cannot know yet that another runs a second program, so every wrapped job would pay one flood for each node.

**Test.** `tests/jobs/same_code/test_changed_scripts.py`, and in `test_same_code.py`, `test_a_folder_may_be_moved_into_a_list_that_only_the_program_knows` and `test_a_rank_must_run_its_own_program_again`.

**Cost.** Each rank sends one datagram for each script that it opens. Each agent reads each script twice, and checks its time before a restart. A restarted rank that opens another plugin of the
same name instead of its old one is refused if that plugin's folder has had a new entry during the job.

Measured on 4 busy cores, with 32 ranks on 4 nodes that import 151 modules from outside the system's folders (numpy and pytest) and exit, in turns:

| | Wall time, s | System time, s |
|---|---|---|
| ccb1789d | 5.6, 5.8, 6.0 | 1.8, 1.9, 1.8 |
| With the record | 6.7, 6.3, 6.6 | 3.0, 2.8, 3.1 |

That is about 35 ms of system time for each rank, once. Each module is one announcement, which is the same from every node and so costs one flood. Batches would differ from node to node
with the order of the reads, and cost floods in proportion to the nodes. Most of the cost is probably the socket that each report opens; that was not profiled.

**Left.** Code and data are both just read, so a script is known only by its name or its `#!`. docs/running.md lists what is not noticed.

Reproducers: restart-runs-edited-module, moved-plugin-folder-mixes-builds
