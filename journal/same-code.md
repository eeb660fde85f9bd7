# Running the original build in a replacement process

A job runs for 30 hours, and its owner goes on working in the same folder. In version 0.1 a replacement
was started by path, so after a `make` and a crash it ran the new build beside ranks that ran the old. The job
exited with 0, and printed 1450 where both the old build and an undisturbed run gave 1200.

## The options

Only the last was built. The others fail on a case that matters, which needed no measuring.

| Option | Why not |
|---|---|
| Only detect, and end the job | Right, but a rebuild is the common case, and it would cost the job at the next crash |
| Copy the files at the start, to a folder or into memory | Every start pays for reading and keeping the files whole. `/proc/self/exe` and `$ORIGIN` change for jobs that never needed it, and a folder outlives a SIGKILL |
| Hard links beside the files | They need write permission there, and are left behind too |
| Bind mounts in a private namespace | Many clusters forbid user namespaces, and a removed file cannot be mounted |
| Keep descriptors, and `LD_PRELOAD` them | It changes the order in which symbols are found, misses libraries with no soname, and cannot reach a program behind a wrapper |
| **Keep descriptors, and redirect by `LD_AUDIT`** | Chosen |

## How it works

1. In `MPI_Init` a process lists what it has loaded, with the build IDs from its own memory, and tells its agent
   (`board/loaded_code`). It looks again once in each tick of the coarse clock, which it reads anyway for the lease.
2. The agent announces any file that is new to it (`agent/code/code_registry`). Nodes that loaded the same files announce
   the same bytes, so that is one flood for a usual job. It is how a spare learns of libraries that it has never loaded.
3. Every node opens those files, checks their IDs, and keeps them open (`agent/code/pinned_files`).
4. Before a process starts, the node calls `stat` on each path. If none has changed, the start is an ordinary one.
   Otherwise it adds the library in `src/audit`, which answers the dynamic linker's search with `/proc/AGENT/fd/N`. The linker
   remembers the path that it tried, so `$ORIGIN` stays. If a wrapper has executed the new program, that library's constructor
   executes the old one, before any of the new one's code has run.
5. Whatever slips past that, such as another file earlier in a search path, is caught when the new process's own
   list reaches the agent. The job then ends. So the answer depends on step 5 alone, and steps 3 and 4 only save jobs.

## One rule for plugins

A trial from outside got 1430 for 1200 in four ways. Each had slipped between two of our special cases.

| The plugin | Why it passed |
|---|---|
| Had a modification time 30 s ahead | It looked newer than `MPI_Init` by our clock, and so like a compiler's output |
| Was opened, called and closed between two MPI calls | We only sampled the list of loaded objects |
| Was shadowed in `LD_LIBRARY_PATH` | Plugins were matched by their whole path |
| Was opened by its real path, which went from `.so.1.0` to `.so.1.1` | Libraries were matched by their file name |

The rule is now: **a later process may load a build that the job has never loaded, but not in place of one that the job has.**
"In place of" means that the job has a build of the same name, folder and version aside, which this process has not loaded.
That lets two Python packages each have a `_utils.so`, which is why plugins had been matched by path. It needs two facts.

| Fact | Option | Against it |
|---|---|---|
| Every load | Always run under `LD_AUDIT` | A second C library in every rank, and too little static thread-local storage |
| | Export `dlclose` | We export only the API, and the C library's comes first under Python or behind `libmpifort` |
| | Count `dlpi_subs`, and end the job at a restart | The C library unloads its own modules, so healthy jobs would end |
| | **Redirect the `dlclose` slots of loaded objects**, as UCX does for `munmap` | Objects that are opened after `libmpi` are not covered |
| Did the job write it? | Compare its time with our clock | The first case above |
| | Take its `stat` at the start | The path is not known until it is opened |
| | **Read its file system's clock, by making a file there** | One empty file for each rank and file system |

None of these was measured: they differ in what they miss. The last compares two change times from one clock, and one duration from ours.
Where it is too close to tell, the file counts as installed, so the error ends a job and does not change an answer.

## Choices within it

- **Build IDs, not hashes.** A hash would make every node read each library whole, and numerical libraries have hundreds
  of megabytes. The price is that a write in place cannot be told from a `touch`, so both end the job.
- **Scripts and late `dlopen`s are checked but not redirected.** A script finds its neighbours by `$0`. And a program may compile
  a library, load it, and write another under the same name: giving it the old one would be the very error that this is to prevent.
- **The audit library is not always on.** It would see every `dlopen` at once, but would put a second C library in every rank.
- **A later process may match any first rank**, and not only the one that it replaces. A table by rank would cost a flood for
  each node, to catch only a job whose nodes differed from the start.

## What went wrong on the way

- Redirecting only the exact path failed once its folder was removed. The linker tries a folder no more after it has found it
  missing, and went on to another `libmpi` further down the path. Such files are now matched by name.
- A redirected library with no build ID was hashed by its path, which gave the new file, and the job ended for nothing.
- Healthy jobs were ended, with no file changed. Plugins were matched by file name, which unrelated Python modules and the entries
  of a compiler's cache share; they were then matched by path, until the rule above. Code that the program compiles as it runs counted as a rebuild; a
  plugin written after `MPI_Init` is now left alone. And a node refused to start a process if its own file at a path was another build,
  which is always so for a container; it now leaves that to step 5.
- Under `LD_AUDIT` the linker leaves too little static thread-local storage for a library such as ThreadSanitizer's, and no
  replacement could start. The agent now adds up what the libraries need, and asks for it in `GLIBC_TUNABLES`.
- What a replacement ran by `system` got the old libraries, even a new program. `MPI_Init` now ends the redirection for its children.

Two gaps were found by reading, and remain. A relative path is made absolute only when it is reported, so after a `chdir` the plugin seems removed, and so
generated. And the rule can end a healthy job: a spawned process or a replacement that opens one package's `_utils.so`, which nobody has loaded, seems to
displace another package's that only other processes have. A parent that opened `a/_utils.so` and spawned a child that opened `b/_utils.so` ended with
status 127, with no fault and no change. So until a process has died, plugins are matched by path again. After a death the gap
remains, since matching by path misses the shadowed plugin.

NFS was not at hand. The check for a file that the server has freed, which opens it again through `/proc`, is untested.
[The cost](stalled-files.md#what-it-costs) was measured together with that of moving the start off the agent's loop, and
[the manual](../docs/running.md#when-files-change-during-a-run) lists what is covered.
