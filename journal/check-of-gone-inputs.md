# Real programs, while an archiver takes their output
