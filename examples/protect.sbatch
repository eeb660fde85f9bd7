#!/bin/bash
# Runs any MPI program to its end, through crashes and as many allocations as it takes:
#   sbatch protect.sbatch ./model ARGUMENTS
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=2
#SBATCH --time=12:00:00
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append

# At scancel or preemption Slurm signals everything. mpiexec then saves the job, and this shell must
# wait for that. Slurm itself decides whether the job runs again.
signalled=
trap 'signalled=yes' TERM

# A requeued job keeps its id, and so finds its checkpoints.
mpiexec --protect --checkpoint-dir "checkpoints-$SLURM_JOB_ID" "$@"
status=$?

# 85 means that the job has been saved, here because its time limit is near.
if [[ $status -eq 85 && -z $signalled ]]; then
  scontrol requeue "$SLURM_JOB_ID"
fi
exit $status
