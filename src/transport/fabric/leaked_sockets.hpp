#pragma once

#include <functional>

#include "base/wire.hpp"

namespace tocsin::transport {

// libfabric's TCP provider (1.17) leaks a connection that is being accepted as its endpoint closes.
// A checkpoint would take that socket for the program's own. So after `close_endpoint`, this closes
// every TCP socket whose local address is the endpoint's `name`, if the endpoint had listened
// there. Under another provider that TCP port is free, and may be the program's.
void close_with_leaked_sockets(ByteView name, const std::function<void()>& close_endpoint);

}  // namespace tocsin::transport
