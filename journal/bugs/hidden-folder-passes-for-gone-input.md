# A folder that a rollback had hidden passed for one that somebody had changed

**Showed.** After a rollback the job sought a folder that it had yet to make again, and got `ENOENT`. Its next resume said that somebody else had changed that name, and left the earlier results in `tocsin-kept-*`. No file was wrong, and no release had this.

**Found by.** `tests/history/run_generated.py`, with the seed 91018.

**Cause.** The tracer noted the name as seen, since the hidden folder is on the disk. The look after the resume's undo knew that it was hidden, and so missed it.

**Fix.** A hidden folder is not noted as seen (`Inputs::note_seen`).

**Test.** `test_nor_for_a_folder_that_it_has_sought_while_a_rollback_hid_it`.

**Cost.** One search of a map in memory for each folder that the job looks up.
