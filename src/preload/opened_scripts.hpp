#pragma once

#pragma GCC visibility push(hidden)
namespace tocsin::preload {

// The process starts a command, so a file that it has just opened is that command's input.
void on_command_start();

}  // namespace tocsin::preload
#pragma GCC visibility pop
