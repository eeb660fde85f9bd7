# A moved rank ran its new host's software

**Showed.** After a move, `./tool` on a local disk was the new host's build, and `import` found that host's packages. The job ended with 0.

**Cause.** Programs, libraries and all under `lib/python*` were exempt from proof, since an installation is too large to checksum at a job's start. But they were trusted even where the survey showed a difference.

**Rule.** Software passes unless the survey shows a difference, and the survey notes what is cheap: 2,048 entries of Python's folders, the build IDs of 256 programs that have no checksum, and the code that ranks have run elsewhere.
A difference in the noted part of a Python installation makes the rest unknown. The check covers a script's interpreter, which the kernel opens with no call.

| Not built | Why |
|---|---|
| To refuse all that is unproved | Every job with an environment on a local disk would end after a move |
| To compare times | Copies made by `cp` or `sbcast` have times of their own |
| Python's folders within the survey's common limits | One environment would use them up, and inputs would become unknown |

**What cannot be had.** A rank may first run any program of its host after that host is lost. Only a reading of all its disks at each start could tell what that was, and to refuse would end every job that runs a command after a move.
So software of which nothing was noted is trusted, and so is a file of equal size that has neither a checksum nor a build ID.

**Since.** [What a rank has run is noted by its checksum](moved-rank-runs-other-cached-program.md), in a cache too.

**Tests.** `test_protect_moved_answers.py`, from "another program" on.
