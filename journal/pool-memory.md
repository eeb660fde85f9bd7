# Restoring a pool in the memory that it had

**Problem.** Forked workers share their parent's private pages until somebody writes to them. Each is saved in an image of its own, and 0.3.0 loaded each image apart.
A pool of 102 MiB came back as 705 MiB.

| Option | Outcome |
|---|---|
| Map each image privately | Tried in a study. `MADV_DONTNEED` then gives the old bytes, where allocators expect zeros |
| Let the kernel merge equal pages (KSM) | Not tried. Only root can turn it on, and it comes after the peak |
| Note at the save which pages are shared | Not tried. Without privilege, `pagemap` says only that a page has other owners, and not who they are |
| Load the parent, fork, and compare | Chosen. It needs nothing new in an image |

`execve` ends all sharing, so the parent executes its program before it forks, and its workers execute nothing.

Comparing with the parent alone is not enough. A rank may rewrite or free its table after the fork, and its workers then share the old one only with each other. So before
each fork the parent takes over the pages that this worker has in common with the next, and those that it lacks itself. It puts its own back last. It does not take over all
of a worker's pages: one that this worker alone has changed would then be split between the workers before it and those after it.
