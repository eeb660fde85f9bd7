# A resume missed a new file in a listed folder, a new empty file and a new folder

**Showed.** The user added `inputs/b.txt`, a switch file or a folder between two runs. The resume gave the old answer.

**Found by** the outside check of 3982b716, on files (model-run).

**Cause.** Listings were not noted, and only a file with data counted as filling an absence.

**Fix.** Any entry fills an absence, but for a signal that a rank may be waiting for and a program on a search path. A listing is noted as the checksums of its names, and a new name counts if it [looks like an input](../../docs/protected-inputs.md#folders-that-were-listed).

**Not taken.** Refusing for every new name would refuse nearly every resume: Python and `ls` list the working folder, where the scheduler then puts a new log.

**Left.** The pattern that a program applies to a listing is not visible, so a new input that looks like none of the old ones [is only named](resume-misses-second-input-beside-the-first.md).

**Test.** `tests/jobs/protected_runs/test_protect_whose_inputs.py`.

**Cost.** With `--checkpoint-dir`, the tracer lists a folder when the job first does, and a checkpoint holds 8 bytes for each name.

Reproducers: `resume-misses-new-file-in-listed-folder`.
