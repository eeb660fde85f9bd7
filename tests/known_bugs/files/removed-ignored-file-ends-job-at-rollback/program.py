import pathlib
from one_rollback import roll_back


def steps():
    with open("gates/log", "a") as log:
        yield
        log.write("a line\n")
    pathlib.Path("gates/log").unlink(missing_ok=True)
    yield "finished"


roll_back(steps())
