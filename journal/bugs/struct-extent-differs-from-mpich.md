# A struct with a resized member has another extent than in MPICH

**Showed.** Take a double that is resized to the bounds 0 and 16, and a plain double at 24. Their struct has the extent 16 here, and 32 in MPICH 4.0.

**Found by.** The review of b32fbab, which suspected it but had no reproducer.

**Cause.** MPICH's, which has dropped sticky bounds. By MPI 3.1 (sections 4.1.6 and 4.1.7), resizing puts bound markers into the type map, and a type map that has
such markers takes its bounds from them alone. That gives 16, and so does Open MPI 4.1.

**Fix.** None. The extent is not compiled into a binary, and a correct program, which may run on either library, counts on the standard's or resizes the struct.
The page of supported calls now names the difference.

**Cost.** None in speed, and no format changed. A program that counts on MPICH's extent, against the standard, lays out arrays of such a struct differently here.

Reproducers: none.
