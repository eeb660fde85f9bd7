# Real programs, while an archiver takes their output

A model ran this check of the rules for [gone inputs](gone-inputs.md), on one overloaded machine with a local disk. File servers and Slurm were not tried.

## What ran

| Program | Ranks | Files |
|---|---|---|
| LAMMPS: a melt of 6,912 atoms, with a dump file every 100 steps and two restart files | 3 | 66 |
| OpenFOAM 1912: `interFoam` on `stokesI`, to time 2 | 2 | 2,327 |
| The same with `purgeWrite 2`. The archiver takes only `postProcessing` | 2 | 1,051 |
| Python with mpi4py: it writes days, globs and sums them into months, deletes them, and lists the months | 3 | 42 |

Each run had `--protect --checkpoint-dir`, a node for each rank, one spare, and a checkpoint every 1 or 3 s. It met six faults in a random order: two kills of a rank, one of an agent, a stop by SIGTERM, and two kills of all processes.
Its files, with the archived ones, were compared with those of an unprotected run. Of LAMMPS's log, only the numeric rows were compared.

The archiver used `mv` or `gzip`. It either waited with `tocsin await`, or was *eager*: it took an output as soon as a few newer ones were there, between jobs too.

## Results

Each entry is one run. "Same" means status 0, equal files and no `tocsin-kept-*`.

| Program | Archiver | At 89ed2efa | With the three fixes below |
|---|---|---|---|
| All four | None | Same | Same |
| LAMMPS | Awaits | Same (`mv`) | Same (`gzip`) |
| LAMMPS | Eager, `gzip` | Same | Not run |
| OpenFOAM | Eager, `mv` | Same | Same |
| OpenFOAM | Awaits, `gzip` | **The resume was refused** | Same |
| OpenFOAM | Eager, `gzip` | **The resume was refused** | Same |
| `purgeWrite` | Awaits | Same (`mv`) | Same (`gzip`) |
| Python | Awaits, `gzip` | Equal files, **103 kept** | Same |
| Python | Eager, `mv` | Equal files, **85 kept** | Equal files, **33 kept** |

- [Compressed output refused a resume](bugs/compressed-result-refuses-resume.md).
- [Scratch files were kept](bugs/removed-scratch-files-are-kept.md). Those that the job still had at the fault are a known issue, which an archiver that awaits can meet too.
- [A file in a renamed folder was not missed](bugs/gone-file-in-renamed-folder.md), which gave a wrong answer. That came from 70 short jobs, each of which used two files in another way before one was taken.

Steps 2 to 4 and 6 of the tutorial went as it says, with a smaller crystal. A script of five steps, with `>`, `<`, `2>>`, a pipe and `$(…)`, left the right files in eight runs, of which four were killed or stopped at random.

## Seen, and not followed up

- A rollback passes an edit of a file that the job has read, if the job has since renamed its folder. It then reads the new contents.
- A resume does not miss a file on whose name the job had made a `mkdir` or `rmdir` that failed.
- If the job had added to a file in a folder that it then renamed, and that file has gone, a resume fails only after it has made a result anew. So does one after an edit of an older output that the job had read.
- If only the symbolic link by which the job had read a file has gone, a rollback is refused, but a resume goes on, and keeps the earlier result.
- Once, just after a kill of the whole script, a `--step` that had finished gave 1, as a plain job does. The next try skipped it.
