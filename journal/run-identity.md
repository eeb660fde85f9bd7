# Which commands are the same run

## The problem

A `--checkpoint-dir` must tell a resume from another case of the same program. If it cannot, `STORM=2 mpiexec ...` goes on with storm 1, and exits with 0.

Release 0.2.0 let a variable count only if something named it. It searched the command line, every script and binary that the job had run, and small data files,
down to the operands of `movabs`. The tracer reported each such file, and the agents kept a note of each. That took about 600 lines and more than a dozen [fixes](bugs),
and could not be finished: `printenv STORM_$day` names nothing. A process reads its environment from its own memory, so no tracer sees which variables it has used.

It also called a finished folder a success. A script that edits a namelist for each year, and runs the same command, got year 1's result three times, with status 0.

## The options

| Option | Another case is taken for a resume | A true resume is refused |
|---|---|---|
| Search for names, as before | If the name is computed, or stands in a large or a system file | If a name turns up by chance |
| Compare only `-x`, and print the names that differ | Whenever the variable is merely exported | Never |
| **Compare all but a published list** | Only for a listed name | If a site sets a variable that the list lacks, or a script exports a time stamp. The message names it, and the flag |

The third is the only one that errs on the safe side, and it fits in a sentence. Values are stored as checksums, since they may be secrets.

## The batch script

It has to go on after `module load` of something unrelated, which sets variables of any name, such as `GNUPLOT_ROOT`.

- **Always pass `--run-id`.** This was the plan, and it is wrong. Take `for s in 1 2; do STORM=$s sbatch protect.sbatch ./model; done`. If job 1 is waiting for its requeue
  when job 2 starts, job 2 finishes storm 1, job 1 finds that finished, and both exit with 0. Release 0.2.0 refused job 2.
- **Let any new variable pass**, and compare only the old ones. Then `STORM=2 sbatch` resumed a run that had begun with `STORM` unset.
- **Let new ones pass if the loaded software has changed too.** The same happened if that submission had also loaded a module.
- **Look for the name in the program.** A name may be computed, as `STORM_$day` is, so its absence proves nothing.
- **Let a new one pass only if it is shown to be the software's**, which `--compare-variables old` now does (`launch/module_variables.hpp`). The module system itself says what `module purge` would unset.
  That starts an interpreter, but only in a resume that has a new variable. Conda and Spack cannot be asked, so only their own variables pass, and one that a package's activation script sets is refused.

A module counts as software. One that is written to choose a case, by setting a variable that the run began without, needs `-x NAME`, which always makes a variable count.

The script used to parse `mpiexec`'s flags, to leave them out of the folder's name, and so had a second table of them. It now asks `mpiexec --show-command`.
A command of plain words, with no `-x` or `--wdir`, gets the folder that 0.2.0's script gave it.

## A finished folder

It is an error, unless `--if-finished skip` is given. The script gives that only when Slurm has requeued the job, since a requeue is the same submission for sure.

## What stayed

Standard input is still compared, since it is an input like any other. So a resume still waits for a silent pipe if the first run's input was empty:
nothing shows whether the program has read that end of file, and a slow pipe may yet bring another case.

## Cost

The tracer no longer reads the files that a job opens, in search of names, and no note is written for them. That was not measured.
