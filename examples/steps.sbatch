#!/bin/bash
# A job script of several steps, to copy: here, those of an OpenFOAM case. It goes on through crashes
# and as many allocations as it takes. So does a new `sbatch steps.sbatch`, as after a scancel.
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=2
#SBATCH --time=12:00:00
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append

set -e      # No step may run on the results of one that has not finished.
trap : TERM # At scancel or preemption mpiexec saves its step, and this shell must wait for that.

# --step FOLDER is --protect --checkpoint-dir FOLDER --requeue, and skips a step that has finished.
# A requeued script runs again from here, so every command that changes the case has to be a step.
# To run a step again, remove its folder and those of the later ones.
mpiexec --step saved/split -n 1 decomposePar -force
mpiexec --step saved/solve interFoam -parallel
mpiexec --step saved/merge -n 1 reconstructPar
