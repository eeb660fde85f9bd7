# A recorded connect request could open a stream

**Showed.** Somebody who recorded a request that never arrived could send it on a connection of their own. That was handed to a rank or to the
checkpoint server, whose streams have no keyed check, and to restore an image is to run it.
The review of version 0.1 found it, by reading.

**Cause.** The only guard against a replay was that each number is accepted once.

**Fix.** The caller confirms the reply with a third sealed frame, and only then is the socket handed over. A replayed request takes its number, so the true caller gets no reply and seals no confirmation.

**Test.** `Listening.*`.

**Cost.** A change of protocol. The accepting end gets a new connection one round trip later. The caller's first message is not delayed.

**Left.** Whoever can alter a connection as it passes can still take it over, as SECURITY.md says.
