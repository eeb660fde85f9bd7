# Hashing each byte once

## The problem

With all cores at work memory is the limit, so the cost of a checkpoint is its number of passes over memory. A shard's checksum was one XXH3 of all its bytes.
That can be computed only in order, and by one thread, so nobody who had a block in the cache could contribute to it. These passes did nothing but hash or compare:

| Pass | Over | Now |
|---|---|---|
| The intake, for the whole and for each unit | Every new image. A lent one was packed again for it | The rank hashes while it writes |
| The search for changed blocks | A lent image was packed once more | Units whose checksums differ have changed, and are not read |
| The same search | Every still segment, just after it was verified to be kept | The same buffer is the same bytes |
| The sender of a block that was not aligned to units | A quarter of what was sent | Images and still segments are whole units, and come first in a column |
| After a rebuild or a copy | The whole shard, on one worker | Each unit is hashed as it arrives |

A rebuilt shard also had no checksums for its units, so the next version was sent whole, still segments too.

## The checksum

It is now the XXH3 of the checksums of the shard's 64 KiB units (`base/shard_checksum.hpp`).

| For the plain checksums that releases have stored | |
|---|---|
| A field that names the kind | Each old index would need a decoder of its own, down to each shard of each manifest. An old shard is flushed again in a new part, so the part's format cannot say it either |
| **Accept either** | No index changes. It doubles the chance that damage passes, to 2^-62 or so. Only an old shard or a damaged one is hashed twice |

## From the rank to the store

The rank hashes its packed blocks as it writes them, and ends the image with those checksums. The store hashes the rest: the tables, the plain pages, and the images of relatives.
A table in the image needs no message and no second file, and is the same for a loan. If it is damaged, the store ignores it and hashes everything.

So an image is now protected from the moment that it is written. Before, damage until the intake would have been taken for the program's data.

Equal checksums of 63 bits are not taken for equal bytes: such blocks are still compared.
