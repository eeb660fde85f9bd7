# The code against what Lustre and GPFS document

**Problem.** Large clusters keep their files on one of these, and neither could be run here. **Both are untried.**

Excerpts of these were read: `mount.lustre(8)`, `lfs-setstripe(1)`, Google's "POSIX compliance" page for Lustre, a reply on attribute caching in lustre-discuss (May 2009),
and IBM Storage Scale's "Exceptions to Open Group technical standards" and "Fileset namespace". Rows marked * rest on memory, since the excerpts did not settle them.

| Trait | The code | Outcome |
|---|---|---|
| Lustre may be mounted with `noflock` or `localflock` | The journal's locks are names, made exclusively. `flock` is used only on local disks, and to ask whether a lost node still holds a lock | No mismatch |
| A crashed client's locks are released late | A file that a lost node had locked is replaced | No mismatch |
| Caches are coherent, even across a network fault | Each node looked every undone path up, and then trapped `stat` | **Mended:** neither is done on those two |
| An evicted Lustre client discards its cache | Files that it was writing are replaced by copies all the same | Left. A process that thaws inside a `write` can still finish it |
| A file's stripes are chosen when it is made | A copy got its folder's default stripes, so a wide shared file would have become slow | **Mended:** the copy is made by `mknod`, and gets `lustre.lov` before it is opened* |
| Links and renames fail between GPFS filesets or Lustre projects, though `st_dev` is one* | A removed file's bytes are then copied into the journal, and the undo cannot use its bin | Right, but slower, and a node that falls silent in its undo there ends the job |
| Lustre's times are whole seconds, from each client's clock* | Bytes are proved by hashes, and records are ordered by the journal's own clock. An undo waits a second, so that ctimes move | A folder's earliest state was chosen by ctime in the first shared undo: **mended**. Somebody else's overwrite after an undo had read the file showed only if the second had changed: [**mended**](bugs/whole-seconds-hide-an-overwrite.md) |
| With `-E no`, GPFS shows another node's mtime minutes late | An undo compares a file's time with the one that its audit saw | It could blame somebody else and end the job. The manual asks for the default |
| `lfs migrate` can change an inode's number | On a file server, the audit does not go by numbers | No mismatch |
| `RENAME_NOREPLACE` may be refused* | The bin falls back to `rename`, as on NFS | No mismatch |

`test_parallel_file_systems.py` shows the tracer whole seconds, and a journal in another fileset, on a local disk. That tries our handling of those traits, and not the file systems.
