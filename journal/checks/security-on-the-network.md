# SECURITY.md's sentences about the network

[An earlier check](e21f217d.md#securitymd) had not tried these. Each was compared with the code and with the tests (model-run), and a test was added where none was.

| Sentence | Verdict | Test |
|---|---|---|
| Without the key nobody can join, revoke or accuse | Held | `test_outsiders.py`: a wrong key, and 2,000 altered datagrams. `test_a_machine_with_another_key_or_command_is_not_let_in` |
| A replay changes nothing, and keeps no dead node alive | Held | Three tests in `test_outsiders.py`, and `test_a_request_to_join_that_is_replayed_admits_nobody` |
| What the answer to a replay holds | **Was incomplete.** By the code it also has hosts' names, and unkeyed hashes of the command, the variables and the folders. A replayed query gets a challenge | New: `test_the_answer_to_a_replayed_hello_holds_no_key_argument_or_variable` |
| What each tag covers | Held. The table lacked the tools' queries | `TwoEnds.RejectsWhatWasNotMadeForItWithTheKeyOfItsJob`, `Handshake.*`, `test_a_replayed_query_gets_no_status` |
| An ICMP error only causes a probe | Held. The node opened 100 connections within 5 s, against 2 in 10 s without the errors | New: `test_forged_icmp_errors_cause_probes_and_evict_nobody` |
| So does a reset | Held | `test_rejected_datagrams.py` |
| On a fabric, a packet without the token is ignored | Held, below the provider | `FabricLinks.APacketIsAcceptedOnlyWithTheTokenOfALiveLink` |
| No memory can be written from outside, and a sent buffer cannot be read | Held, on the tests' own provider, which refuses to register memory for remote writes | `test_rdma.py` |
| A holder of the key cannot send an agent a program | **Was false under `--protect`,** by the code: an image is a program. A spawn's message has only arguments | `test_a_program_is_not_started_for_another_link_to_it` |
| A channel is handed only to the rank's own descendants | Held | `test_only_a_ranks_own_descendants_are_given_its_channel` |

The sentences that were wrong have been rewritten, and one was added on the installation that a hand-over may run. A second user on NFS was not tried.
