#!/bin/bash
# Runs any MPI program to its end, through crashes and as many allocations as it takes:
#   sbatch protect.sbatch [FLAGS OF MPIEXEC] ./model ARGUMENTS
# The same command, submitted again, goes on from its checkpoint. Remove that folder to start afresh.
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=2
#SBATCH --time=12:00:00
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append

# Prints what tells one run from another: the program, its arguments, its variables and its folder.
identify_run() {
  while [[ $1 == -* ]]; do
    case $1 in
      -x | -wd | --wdir) echo "$1 $2" && shift ;;
      -env | -genv) echo "$1 $2 $3" && shift 2 ;;
      -x=* | -wd=* | --wdir=*) echo "$1" ;;
      --mca) shift 2 ;;
      -- | -*=* | --protect | --oversubscribe | --allow-run-as-root | -genvall | -disable-auto-cleanup) ;;
      *) shift ;;
    esac
    shift || break
  done
  printf '%q ' "$@" "${SLURM_EXPORT_ENV:-ALL}"
}
run=$(identify_run "$@" | md5sum | head -c 12)
this_job=$SLURM_JOB_ID
if [[ $SLURM_ARRAY_JOB_ID ]]; then
  run+=-$SLURM_ARRAY_TASK_ID
  this_job=${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID # The id of one task may be that of all.
fi

# At scancel or preemption Slurm signals everything. mpiexec then saves the job, and this shell must
# wait for that. Slurm itself decides whether the job runs again.
signalled=
trap 'signalled=yes' TERM
trap : USR1 USR2 ALRM XCPU # These are for the program.

# If this machine is lost, the job goes on and saves itself, but this script is gone. So the last node
# stands by, and requeues the job at the last moment if this allocation has taken it further. If the
# job has finished, it does so at once, which frees the nodes: the next run only says so.
stand_by() {
  trap '' USR1 USR2 ALRM XCPU
  local began job left nodes
  began=$(date +%s)
  while job=$(SLURM_TIME_FORMAT=%s scontrol show job "$1") || { sleep 5 && continue; }
    left=$(grep -oP '\bEndTime=\K\d+' <<<"$job") || return
    ((left -= $(date +%s) + 10, left > 0)); do
    nodes=$(scontrol show hostnames "$(grep -oP '\bNodeList=\K\S+' <<<"$job")")
    [[ -e $2/.tocsin-finished && $nodes ]] && ! grep -qx "$3" <<<"$nodes" && exec scontrol requeue "$1"
    sleep $((left < 60 ? left : 60))
  done
  [[ $(find "$2" -maxdepth 1 -newermt "@$began" -name 'version-*') ]] && scontrol requeue "$1"
}
if ((SLURM_JOB_NUM_NODES > 1)); then
  srun --overlap --nodes=1 --ntasks=1 --relative=$((SLURM_JOB_NUM_NODES - 1)) --mem=0 --gres=none --mpi=none \
    bash -c "$(declare -f stand_by)"'; stand_by "$@"' - "$this_job" "checkpoints-$run" "$SLURMD_NODENAME" </dev/null &>/dev/null &
fi

mpiexec --protect --checkpoint-dir "checkpoints-$run" --output-dir "output-$run" "$@"
status=$?

# 85 means that the job has been saved, here because its time limit is near.
if [[ $status -eq 85 && -z $signalled ]]; then
  scontrol requeue "$this_job"
fi
exit $status
