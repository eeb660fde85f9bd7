# The exact rules for inputs

These tell an added input from a harmless file, and say what a moved rank is shown. [same-files](same-files.md) and [own-views](own-views.md) give the reasons, and [the manual](../docs/protected-inputs.md) what users need.

## Files that were missing

A program that misses an optional input takes its default, and a resumed one would never read the file that you have added since. So the resume is refused, except for these:

- A file that the job polls for, such as `STOP`. It has looked both before and after some checkpoint, or one rank has repeated its look since the last but one.
  If it has looked only once so far, a file that is not empty passes for an input: name it with `--same-files`.
- An empty file that only `cat`, `head`, `tail`, `grep` or `sed` had missed. For any other empty file, [the rest of the run decides](#what-only-the-rest-of-the-run-can-tell).
- An empty file or a folder that a rank missed within two seconds of the checkpoint, unless it has waited for another file since.
- A program, a script or a library that the job has sought in several folders, as along `PATH`.
- A file that the job itself has made or tried to remove, one in a folder that it has renamed, and the exempt files above.

A result that the job had looked for, and that somebody else has made since, passes for an input too. The exception is the [compressed form](bugs/compressed-result-refuses-resume.md) of a file that the job has written, such as `out.1.gz` after `test -e out.1.gz || make out.1`.

## Folders that were listed

A job that has taken its inputs from `inputs/*.nc` would never read one that you add. Nothing tells which names it was after. So a resume names all new entries but hidden ones, and is refused for one that looks like an input:

| The folder | A new name counts if |
|---|---|
| The working folder or one above it, a folder with outputs or Python modules, one like `/tmp`, or one that the job has only passed in a walk, as by `du` | The job has read all the old files with its extension, and it fits their names: `part3.nc` after `part1.nc`, or `c.nc` after `a.nc` and `b.nc` |
| Any other | An old name has its extension, or the folder was empty. A folder with no extension has to be like an old one: `processor2` after `processor1`, or `gale` with a `wind` in it after `calm/wind` was read |

Hidden names, modules, libraries, `*.log`, `*.out` and `*.err` never count. Neither does Python's listing of its own folders, or a listing that only clears a folder in which the node reads nothing, as `rm -f results/case2_*` does. A folder counts as polled once a node has listed it on both sides of a checkpoint, or one rank three times while the job read nothing there.

## What only the rest of the run can tell

An empty `STOP` looks just like an empty switch such as `USE_TIDES`. In these cases the job says so, and goes on. It fails at its end, and keeps its checkpoint, unless the addition has proved harmless:

| The addition | Is harmless if the job |
|---|---|
| An empty file that it had looked for once | Looks for it again |
| A name in a folder of inputs that a rank had listed three times | Lists that again |
| A name in a listed folder where it had read nothing | Uses no old file there on a host that does not use the new one; and lists that again, or the folder changes, as one for several jobs' results does |

## A host's own disks

For that, a host *surveys* its own disks at the start and at each checkpoint. It notes what is *staged*: all that the job has not made, be it an input or an earlier job's leftover.

| On the first host | On the new one | The guest |
|---|---|---|
| A file | One of the same size | Reads it if the checksums match. [Software](../docs/protected-inputs.md#software), the exempt files above, and root's files unless you are root need no proof. It has the first host's mode and time, and gets those for good when the guest changes it. If the guest removes or replaces it unproved, its bytes stay on the new host |
| A folder, a link, a named pipe, an empty file or a small one | Nothing | Gets it back when it first names it. It stays on the new host, like the job's own files |
| Any other file | Nothing | May list, measure, replace or remove it, and set its mode and owner. After a write, its old bytes are a hole. The job ends if it reads or renames the file |
| A file or a link | Another | Is shown the first host's, and may replace or remove it. The job ends if it opens it |
| Nothing | An entry from before the checkpoint | Does not see it. If the guest takes its name, the old file is kept in the hidden folder of that disk, and the job names it |
| Nothing | An entry that came later | Sees it, if it came while this run went on, or if the other hosts were given it too |
| Anything | What the ranks of another host have made | Does not see it, nor they the guest's. The job ends if both need one name for a file |

What a guest has removed is removed from its first host too, if the rank comes back there. If it had only renamed a file that it lacked, that is kept.
The same view serves a job that resumes after its `$TMPDIR`, `/tmp` or `/dev/shm` has been cleaned, for staged files and for scratch that was not carried.
A place counts as cleaned if nothing of yours from before the checkpoint is left in it. Otherwise what you have removed or renamed there stays so. So does the removal of its only entry, or of an empty file, if the folder is still there.

| A survey has | Up to |
|---|---|
| The places | `$TMPDIR`, the working folder, `/tmp`, `/var/tmp`, `/local`, `/scratch`, all other local mounts, and your folders within two levels of `/`, other than `$HOME`. Hosts are taken to be alike elsewhere |
| Each entry's type, size, mode and time | 16,384 under each place, the shallowest first. It opens no more folders of other users after 512 of their entries |
| The same under `lib/python*` | 2,048 more under each place |
| A hash of each name in a folder that does not fit | 131,072 more under each place |
| The bytes of your newest files of at most 64 KiB, unless only you can read them or they have several names | 256 KiB on each host |
| Checksums of your other files | 64 MiB and 256 files at the start. Then 1 GiB at each checkpoint, while the program runs, of those that other hosts have too |
| Build IDs of programs and libraries that have no checksum | The 256 newest |

The job ends if a guest needs to know more: if it lists a folder that was not read, looks for a name in one, or misses a name of which there is only a hash. Searches for programs and libraries go on, and so do looks at other users' read-only folders that the new host has.
A job of one host surveys only if it has `--checkpoint-dir`: all of those places if it works on a file server, and otherwise `$TMPDIR`, `/tmp` and `/dev/shm`, unless it works in there.

## Software

A node notes each program, library, script and module that its ranks use from a local disk, wherever that lies, unless the job has made it. The job ends if a guest finds another at that path.
The note is a checksum. For the system's files, and after the first 64 MiB, it is the build ID if there is one. A system's file that is newer than its note passes as an update.

The job also ends if a guest is the first to run or open a program, a library, a script's interpreter or a file under `lib/python*`, and the survey shows that its first host had another: by size, checksum, build ID or a link's target.
Beside its places, a survey has a few hundred of the newest programs, libraries and modules that were in their `.cache` folders and in `$HOME/.cache` at the start.
The part of a Python installation that was not surveyed is trusted if the new host has all of the rest. That usually includes the names of the packages, with their versions.
All other software is taken to be the same on every host.
