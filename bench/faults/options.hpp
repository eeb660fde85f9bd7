#pragma once

#include <string>

namespace bench {

// The command line. Times are in seconds here, whatever their unit there.
struct Options {
  std::string name;
  int samples = 20;
  unsigned seed = 1;
  bool one_clock = false;
  double lead = 0.060;
  double settle = 0.020;

  std::string load = "none";
  double period = 0.050;
  int halo_bytes = 24576;

  int victim_mebibytes = 0;
  double computing = 0;
  std::string blocked_in = "allreduce";
  std::string by = "one";
  double duration = 60;

  std::string host = "127.0.0.1";
  int port = 0;
  double resend = 0;
};

// Throws std::invalid_argument, whose text ends with the usage.
Options parse_options(int count, char** arguments);

}  // namespace bench
