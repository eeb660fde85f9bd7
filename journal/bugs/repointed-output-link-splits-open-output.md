# A link that was pointed at a copy of the output folder split the outputs

**Showed.** After a clean stop, new files went to the copy, and open ones went on in the old folder.

**Found by.** A model, testing as a user would.

**Cause.** An open file is opened again by its real path, and the link was not noted.

**Fix.** Each link on the way to an output is [noted in the journal](../moved-runs.md#links-to-outputs), and compared before a restore changes anything.

**Cost.** As for [the doubled rows](repointed-output-link-doubles-rows.md).

**Test.** `test_an_open_output_does_not_go_on_behind_a_repointed_link`.
