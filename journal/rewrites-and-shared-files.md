# Rewrites and shared files

**Problem.** A model that uses netCDF-4 took 2.0 to 2.5 times as long under `--protect`. Over half of HDF5's writes go back to a header, in the middle of a block, and each of those stopped twice.
So did the writes of ranks that fill one file together, since a rank whose neighbour has come first writes before the file's end.

**Decision.** The rank reads what it displaces, and notes that in its lane. The ranks of a node share a list of where they have written, by which they know a hole without reading it.
