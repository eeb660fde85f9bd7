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

1. In `MPI_Init` a process lists what it has loaded, with a checksum of each file, and tells its agent
   (`board/loaded_code`). It looks again once in each tick of the coarse clock, which it reads anyway for the lease.
2. The agent announces any file that is new to it (`agent/code/code_registry`). Nodes that loaded the same files announce
   the same bytes, so that is one flood for a usual job. It is how a spare learns of libraries that it has never loaded.
3. Every node opens those files, checks their contents, and keeps them open (`agent/code/pinned_files`).
4. Before a process starts, the node calls `stat` on each path. If none has changed, the start is an ordinary one.
   Otherwise it adds the library in `src/audit`, which answers the dynamic linker's search with `/proc/AGENT/fd/N`. The linker
   remembers the path that it tried, so `$ORIGIN` stays. If a wrapper has executed the new program, that library's constructor
   executes the old one, before any of the new one's code has run.
5. Whatever slips past that, such as another file earlier in a search path, is caught when the new process's own
   list reaches the agent. The job then ends. So the answer depends on step 5 alone, and steps 3 and 4 only save jobs.

## One rule: contents, and the rank's own past

The first rule went by names: a new build must not stand in for one of the same name, folder and version aside. It gathered exceptions, and still
[let five kinds of plugin through](bugs/plugin-relative-path-then-chdir.md) and [ended sound jobs](bugs/same-name-plugins-end-job.md). Names now play no part.

**A later process may load a build that is new to its rank, but not in place of one that the rank had.** "In place of" means that the process lacks the
old build, and that the two have one path, or are both linked to the executable, or that something has changed by which one could be found for the other
(`agent/code/code_registry.hpp`). To demand all of the rank's old plugins first would be simpler. But a process that resumes often opens
a reader for its restart files, and never the one for the mesh. The rule needs four facts.

| Fact | Option | Against it |
|---|---|---|
| Which build | The GNU build ID | A patch, or a fixed `--build-id`, leaves it as it was |
| | A hash of the memory | It misses initial data, and a debugger's breakpoints change it |
| | **A checksum of the file's loaded segments**, found through `/proc/self/maps` | Each rank reads its libraries whole. If the file is gone by then, the build ID has to do |
| Every load | Always run under `LD_AUDIT` | A second C library in every rank, and too little static thread-local storage |
| | Export `dlclose` | We export only the API, and the C library's comes first under Python or behind `libmpifort` |
| | Redirect `dlopen`, and change each new object's slots | `dlopen` searches by its caller's address |
| | **Redirect the `dlclose` slots of loaded objects, and the C library's symbol for later ones** | One private page of that library |
| Did the job write it? | Compare its time with our clock | A plugin that was stamped 30 s ahead passed for a compiler's output |
| | **Read its file system's clock, by making a file there** | One empty file for each rank and file system. Where none can be made, our clock has to do |
| What had this rank? | Announce a table of every rank's files | A flood from each node, for each plugin |
| | **Each node keeps its own ranks', and announces only their executables, and only if those differ** | A rank that moves is taken to have had all of the job's libraries |

A build that seems generated is still remembered. So a mistake about its age no longer lets a later rebuild through.

## Choices within it

- **Scripts and late `dlopen`s are checked but not redirected.** A script finds its neighbours by `$0`. And a program may compile
  a library, load it, and write another under the same name: giving it the old one would be the very error that this is to prevent.
- **The audit library is not always on.** It would see every `dlopen` at once, but would put a second C library in every rank.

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

NFS was not at hand. The check for a file that the server has freed, which opens it again through `/proc`, is untested.
[The cost](stalled-files.md#what-it-costs) was measured together with that of moving the start off the agent's loop, and
[the manual](../docs/running.md#when-files-change-during-a-run) lists what is covered.

## The rules for plugins

A process is held to what its own rank had loaded, and may open further plugins. One counts as standing in for a plugin that the process
lacks only if something has changed: the old file is gone, the new one or a link to it is newer than the job, a variable such as `PYTHONPATH` is different,
or the two have one name and the new one, or a folder that only it is in, has been moved or changed. A new entry in a folder counts, since it can hide a move.
If a wrapper chooses among several programs, and a node is lost before it has told which its ranks ran, the job ends too.
A process that is spawned before any death stands in for nobody, and is not held to that. After a rollback or a restart it is, but may open a new file of a new name.

Builds are told apart by a checksum of all that is loaded from them, which each rank computes. To tell a file's age, a rank makes and removes one empty file on each file system from which it opens new plugins.
