# A skipped step left `3<>table` or `25>table` empty

**Showed.** The script emptied the file, and the skip did not fill it again.

**Found by.** A model, testing as a user would.

**Cause.** Only descriptors up to 19 that were open for writing alone counted as outputs.

**Fix.** Any writable descriptor counts. One that can read too must stand at the end of its file, where printing again can overwrite nothing. Above 19 the file must be the user's own, since a daemon may have leaked its log.

**Test.** `test_a_skip_fills_a_file_on_another_descriptor`, and `test_a_skip_leaves_a_file_that_the_step_has_updated_in_place`.

**Cost.** The folder keeps a copy of what is written there.
