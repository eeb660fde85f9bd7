# Over ssh, `SSH_OFFSET` was dropped, even with `-x`

**Showed.** Ranks on the launcher's host had the variable, and the others took their default. A resume did not notice another value either.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run). Its reproducer is `named-variable-is-not-sent-over-ssh`.

**Cause.** Two lists took the whole prefix `SSH_` for the login's, and the one for sending never looked at `-x`.

**Fix.** One list names OpenSSH's own variables. What `-x` or `-genvlist` names is always sent.

**Test.** `Ssh.OnlyTheLoginsOwnVariablesStayBehindUnlessTheyAreNamed`.

**Cost.** None.
