#!/bin/bash
# A batch script to copy: `sbatch flood.sbatch`. Three nodes work, and one stands by.
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=4
#SBATCH --time=01:00:00
#
# Without this, Slurm ends the whole job as soon as any node fails.
#SBATCH --no-kill

# If the node that runs this script fails, the model goes on, but its output is then only in the
# folder below, and Slurm may hold the other nodes until `scancel` or the time limit.
run=flood-$SLURM_JOB_ID
mpiexec --spare-nodes 1 --output-dir "$run" --events "$run/events.jsonl" \
  flood --checkpoint-dir "$run/checkpoints" --output "$run/flood" "$@"
