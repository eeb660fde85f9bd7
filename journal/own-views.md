# What a moved rank sees of a host's own disk

**Problem.** Only a guest's opens and changes were checked. Its `stat` and its listings showed the new host's files, and the host's own ranks saw the guest's.
A program that sums the parts in `$TMPDIR` got a wrong sum once two nodes shared a host. A file that was staged only on the lost host was simply missing.
And a link that every host had was refused, since nothing proved it to be the same.

| Option | Verdict |
|---|---|
| A mount namespace for each logical node | Not built. Many sites forbid user namespaces |
| End the job at any look at another node's entry | Not built. Every `ls $TMPDIR` would end a job that has no spare |
| Hide other nodes' entries | Chosen. The tracer already knew the owner of each, and already edited listings |
| Hide what was staged only on the new host | Built, and taken out. It [hid an input](bugs/listing-hides-input-staged-after-the-start.md) that had come after the survey |
| Trust a link if the live hosts agree on it | Not built. The lost host may be the only one that differs, as a master's does |
| Each host notes the names that were staged on it | Chosen. The note is in each checkpoint, and beside the undo records for a rollback to the start |

Hiding has consequences. `mkdir` of a hidden folder must succeed, and so must `rmdir` of one that holds only hidden entries, so the tracer answers those itself.
A hidden link stays visible to `stat`, or `ln -sf` would be told both that the name is taken and that it is free. Two files still cannot have one name.

A staged file's bytes are not kept, so a guest that would have found another there can only be stopped. To do that at the `stat` would stop `cp` and `rm -f`,
which look at an earlier run's leftovers before they replace them. So the job ends at the next checkpoint, or at its end, unless the file was replaced by then.

## Listings

A glob never asks for a name that the listing lacks, so a missing input went unnoticed. The verdicts on the options that were not built come from reading.

| Option | Verdict |
|---|---|
| Count such a listing as misleading | Not built. Real hosts have different leftovers in `/tmp`, so every `ls /tmp` or glob for the job's own parts would end it |
| Make a sparse file of the right size for each | Not built. One that outlived the job would pass for the input |
| Add the names to the listing, and answer `stat`, `unlink`, `chmod` and `chown` for them | Chosen. To answer more [went wrong](bugs/pretended-calls-on-missing-files-go-wrong.md). Folders and links hold no bytes, so they are made for real |
| Hide the new host's leftovers that are older than the job | Not built. `rm -rf work; cp -r template work` would then meet files that it could not remove |

## Cost

At its start a host reads up to 4,096 names of the user, or 512 of others, under each of `$TMPDIR`, `/tmp`, `/var/tmp`, `/local`, `/scratch` and its other local mounts. It reads up to 64 MiB of the newest for their checksums. Each checkpoint looks at those files again, and holds their names.
After a move, every look-up on the new host stops for the tracer, if nodes share it or the staged files differ. That was not timed.
