# An image that outgrows its room

A rank's room is reserved before it parks, by its last image. If one rank had outgrown that, the whole job resumed and tried again, and by then another had.
With n ranks whose arrays are zeros half of the time, about 0.75^n of the tries succeeded ([the bug](bugs/varying-work-arrays-prevent-every-checkpoint.md)).

| Option | Verdict |
|---|---|
| Predict by the largest image so far | Not built. It refuses a task farm whose ranks fit together but not each at its peak, and the first tries still fail |
| Measure every rank before every save | Not built. It doubles the hashing and packing in each pause |
| Let only that rank write again, into a larger file | Not built. A node's plan may have to change, to a loan or to the folder, and the room that others did not use stays taken |
| **The node's ranks stay parked, it plans with the true sizes, and all save again** | Chosen. Of 20 pauses, 19 had been confirmed and one was under way, where 1 had been before |

A discarded image leaves the rank's history of blocks as it was, so the second has the size that the first reported. Workers save again too. The files are cut only once.
Half of a node's spare room is now shared out equally among its images, so that a small one can grow without a second save.

The generated test showed a wrong guess: that true sizes alone make a plan hold. The pool reuses buffers that are up to a quarter too large, which no plan counted, and a node then had no room for its parity.
A node that is short of memory now trims them.

A node still plans its parity by what the other nodes saved last time. If they have grown far more than it has, other nodes take its share, or the version is refused.
