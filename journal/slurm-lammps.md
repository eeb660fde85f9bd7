# LAMMPS under Slurm, through faults and time limits

`bench/slurm_lammps.py` submits Debian's LAMMPS with `examples/protect.sbatch`, unchanged, to Slurm 22.05 on seven hosts that are namespaces of one machine.
The job has three ranks, one spare node and a limit of two minutes. It melts 6,912 atoms, and writes a trajectory, energies to 17 digits, two restart files in turn, and its last state.

| Allocation | Begins at | Fault | What followed |
|---|---|---|---|
| 1 | 0 s | A node reboots, and its `slurmd` comes back 8 s later | A rollback to the start, onto the spare. Saved before the time limit, and requeued |
| 2 | 85 s | A node loses power | A rollback to checkpoint 8. Saved before the time limit, and requeued |
| 3 | 170 s | The batch host loses power | The job went on, and saved itself. The last node requeued it |
| 4 | 330 s | None | Saved before the time limit, and requeued |
| 5 | 415 s | None | Finished. Slurm recorded `COMPLETED`, `0:0` and 4 restarts |

After 82,500 steps, all five files were the same, byte for byte, as those of a run without faults, `--protect` or Slurm. It found no bug.

The script does two things for Slurm, to save time: it marks a dead node down, and lets a requeued job start at once. This was one run, on a machine with a load of 50 to 100.
An earlier try, at a load of over 500, made 100 steps in its first allocation, saved itself in time, and was given up before any fault.
What a launch costs is in [launching](launching.md).
