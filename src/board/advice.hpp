#pragma once

#include <string_view>

namespace tocsin::board {

// The last lines of the message when a death ends a job, whether a rank or an agent ends it.
constexpr std::string_view how_to_survive =
    "To survive a crash with no change to the program, add --protect.\n"
    "A program can also use <tocsin/recovery.h>, or MPI_ERRORS_RETURN with revoke and shrink.\n"
    "--max-restarts suits a program that can safely resume from restart files of its own.";

}  // namespace tocsin::board
