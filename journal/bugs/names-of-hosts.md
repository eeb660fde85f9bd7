# A host's name was taken for more than it is

One string served as the name in the list, Slurm's name, ssh's destination and the address for the other hosts.

| Showed | Now |
|---|---|
| No job started where Slurm's `NodeName` is not in DNS | Such a node uses the address from which it reaches `srun`. Its own host name was not taken, since that often leads to 127.0.1.1 or to a container's bridge |
| A host file from `srun hostname -f` made `mpiexec` use ssh, without a word | A listed host is matched with a node by its name, then by `NodeHostname` and `NodeAddr`, by short name, and by address. Only a list that fails the first match costs a call of `sinfo`. The listed name still chooses the network |
| `localhost` beside another host was blamed on a firewall | A host whose name leads to loopback also offers the address from which it reaches another host. The others take that unless the name leads them to a real one, which behind a NAT is the better |
| `h0` and `H0` were two nodes, `me@h0` was refused, and `4` or `4.0` was dialled as an address | Names are compared in lower case, and keep their first spelling. What looks like a count is refused |
| A message quoted a no-break space or an escape sequence as it was | It shows such bytes as `\xc2\xa0` |

**Test.** `tests/jobs/launching/test_sites.py`, and `Hosts.*` in `tests/launch/layout_test.cpp`.

**Left.** `tocsin join` and `tocsin drain` take a host only as the list has first spelt it, and a host that was not listed joins as the launcher's user.
