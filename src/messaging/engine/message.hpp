#pragma once

#include "base/intrusive_list.hpp"

namespace tocsin::messaging {

// A message that arrived before its receive.
class Message : public Listed<Message> {};

}  // namespace tocsin::messaging
