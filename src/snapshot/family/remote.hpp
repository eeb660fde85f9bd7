#pragma once

#include "snapshot/image/remote.hpp"

namespace tocsin::snapshot::family {

using image::read_remote;
using image::write_remote;

}  // namespace tocsin::snapshot::family
