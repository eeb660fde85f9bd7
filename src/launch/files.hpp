// The files that a command line names. All of these throw Error.
#pragma once

#include <filesystem>
#include <string>

#include "base/wire.hpp"

namespace tocsin::launch {

[[nodiscard]] std::string read_file(const std::string& path);

// Gives the pipes that `read_file` has emptied their text back, as for `--hostfile <(command)`. It
// is for a program that is about to be executed with the same command line.
void refill_pipes();

// A reader sees the old text or the new, never a part.
void replace_file(const std::string& path, const std::string& text);

// Refuses a key that is short, or that other users could read or replace.
[[nodiscard]] Bytes read_key_file(const std::string& path);

// Truncates the log, unless it is `shared`: other machines may already be appending to it.
void prepare_event_log(const std::string& path, bool shared);

// Creates the folder if necessary, and returns its absolute path.
[[nodiscard]] std::string prepare_output_folder(const std::string& path);

// Prefers $PWD, because the path with symbolic links resolved may exist only on this machine.
[[nodiscard]] std::string working_folder();

// Checks that `program` can be run, searching PATH and then the working folder, and returns the
// name to run it by. `variables` are those that the command line sets for it.
[[nodiscard]] std::string find_program(const std::string& program,
                                       std::span<const std::string> variables = {});

// The folder that holds this build's bin, lib and include.
[[nodiscard]] std::filesystem::path installation_folder();

}  // namespace tocsin::launch
