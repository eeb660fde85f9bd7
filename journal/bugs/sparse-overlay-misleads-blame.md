# On a sparse overlay, mixed faults stopped the job or cost a healthy node

**Showed.** The history checker found it with `--overlay-degree 4` (seed 122), and `tocsin-sim mix --degree-limit 4` in 5 runs of 240: two stayed stopped, and three lost a healthy node.

**Cause.** A survey tested only the overlay's links. With four to a node, a healthy node may have paths to faulty ones alone, and then looks like one of them.

**Fix.** A survey tests the links that the overlay would have without a limit on its degree.

**Test.** `SeveralLastingFaults.AreToldApartOnASparseOverlay`.

**Cost.** None without `--overlay-degree`.

Reproducers: none
