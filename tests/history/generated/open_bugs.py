"""All that the generated jobs avoid because a bug is still open. Whoever fixes one removes its name, here and where it is used."""

OPEN_BUGS = {
    "silent-node-in-rename-ends-job",  # With --racing, a job that ends for this gets no verdict.
}
