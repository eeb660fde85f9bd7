// Switches for comparing designs in one build, each read from the environment.
#pragma once

#include <cstdlib>

namespace tocsin::protocol::trial {

inline int read(const char* name, int usual) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atoi(text) : usual;
}

inline const int window = read("TRIAL_WINDOW", 64);  // Parcels of notices in flight on a link.
inline const int notices = read("TRIAL_NOTICES", 1 << 30);  // Notices in flight on a link.
inline const int patience = read("TRIAL_PATIENCE", 1);      // Multiplies their timeout.
inline const int ride = read("TRIAL_RIDE", 0);      // Whether acknowledgements take them along.
inline const int bursts = read("TRIAL_BURSTS", 4);  // Flushes that do not wait for the flood.
inline const int growth = read("TRIAL_GROWTH", 0);  // How often the flood's lag may double.

}  // namespace tocsin::protocol::trial
