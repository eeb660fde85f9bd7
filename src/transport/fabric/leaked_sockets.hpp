#pragma once

#include "base/wire.hpp"

namespace tocsin::transport {

// libfabric's TCP provider (1.17) leaks a connection that is being accepted as its endpoint closes.
// A checkpoint would take that socket for the program's own. This closes every socket whose local
// address is `name`, which is that of an endpoint that has been closed.
void close_leaked_sockets(ByteView name);

}  // namespace tocsin::transport
