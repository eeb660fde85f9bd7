# A gateway's `SSH_SESSION_ID` got a resume refused

**Showed.** A resume from a new login was refused for that variable.

**Found by.** A check of the fixes of 382768bc from outside (model-run). Its reproducer is `ssh-session-variable-refuses-resume`.

**Cause.** [A fix](named-variable-is-not-sent-over-ssh.md) listed only OpenSSH's own names.

**Fix.** The list has those of gateways too.

**Test.** `test_protect_identity.py`, whose new login has it.

**Cost.** None.
