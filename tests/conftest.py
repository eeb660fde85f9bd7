"""pytest reads options only from the top of the tree that it is asked to run."""

import os

# No test machine has a fabric, so libfabric's `tcp` provider has to stand in for one.
os.environ["TOCSIN_EMULATED_FABRIC"] = "1"


def pytest_addoption(parser):
    parser.addoption("--full", action="store_true", help="run the long tests at their full size")
    parser.addoption("--every", type=int, default=1, metavar="N", help="run only every Nth test")


def pytest_collection_modifyitems(config, items):
    items[:] = items[::config.getoption("--every")]
