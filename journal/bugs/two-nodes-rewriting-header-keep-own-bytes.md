# Two nodes that rewrote a header left their own bytes in the kept folder

**Showed.** Ranks of two nodes took turns to rewrite fields of a header, some with zeros. After a rollback 69 parts of the file stayed kept, though nobody else had touched it.

**Found by.** A model, testing as a user would.

**Cause.** Since clocks differ, a saved block is compared with other nodes' later writes too. One of those matched by chance, and what it had displaced then spoilt the older pieces.

**Fix.** What is left unproven is compared once more, with the older writes alone.

**Cost.** That comparison, for blocks that would have been kept.

**Test.** `test_nor_if_a_later_write_puts_the_same_zeros_back`.

Reproducers: two-nodes-rewriting-header-keep-own-bytes
