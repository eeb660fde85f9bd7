# The kept copy loads libraries by its folder's path

**Showed.** A run was handed over to the copy of Tocsin in its checkpoint folder, and its ranks began there, since it had no checkpoint yet. The folder was renamed, and a library was put under the old path.
The next command that a rank ran loaded it, as `libtocsin-preload.so` or as `libm.so.6`. One user played both parts. Ranks that were restored from the first build's checkpoint keep that build's path, and loaded nothing.

**Found by.** The outside check of 3982b716, which compared SECURITY.md with promise 13 (model-run).

**Cause.** `LD_LIBRARY_PATH` names the copy by its path first, and then by a descriptor of `mpiexec`.

**Not fixed.**

| Way | Result |
|---|---|
| Only the descriptor | Run: neither library was loaded. But an image outlives that descriptor, and [this has broken the next resume before](moved-folder-ends-handed-over-run.md) |
| The descriptor first | Not run. A name that the copy lacks, such as `libm.so.6`, would still be sought under the path |
| Refuse a copy below a folder that others can write to | Not run. It would refuse an ordinary run in a project's folder after each upgrade |
| Take the old name again when the folder is renamed | Not run. Another user who watches the parent folder can be quicker |
| Run a second copy in a private place | Not run. No such place is sure to be on every host, and to last as long as the images that name it |

None of these reaches a copy of 0.3.0, which sets the variable itself. SECURITY.md says where to keep the folder.

**Images and streams have no tag either,** and no code was tried for that. A stored image is read only from a folder that is the user's and closed to others, so its forger is already that user or root, who also has the key.
And a job without a key file draws a new key at each launch, so a resume could not check a tag. To alter a stream takes a place on its path, which SECURITY.md leaves to WireGuard or IPsec. A tag on every message would be a new protocol.

**Test.** [`kept-copy-loads-libraries-by-path`](../../tests/known_bugs/operating/kept-copy-loads-libraries-by-path), which is expected to fail.

Reproducers: kept-copy-loads-libraries-by-path
