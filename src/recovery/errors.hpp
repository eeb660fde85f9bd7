// The two ways in which a call of this layer ends early. interface.cpp turns them into codes.
#pragma once

#include <string>

#include "base/error.hpp"
#include "messaging/engine/request.hpp"

namespace tocsin::recovery {

// Carries one of the negative codes of tocsin/recovery.h.
class RecoveryError : public Error {
 public:
  RecoveryError(int code, const std::string& text) : Error(text), code_(code) {}

  [[nodiscard]] int code() const { return code_; }

 private:
  int code_;
};

// A member died, or the communicator was revoked.
struct Interrupted {
  messaging::Status status;
};

// The other ranks have gone on, and would wait for ever for this one's part of their version.
class ShardNotWritten : public Error {
 public:
  using Error::Error;
};

}  // namespace tocsin::recovery
