#pragma once

namespace tocsin::image {

// A process asks its tracer a question by writing a structure to one of these descriptors, which
// cannot exist. They are numbered in one list, so that no two kinds can get the same.
enum QueryAddress : int {
  change_query_address = -0x7cff,
  grant_query_address,
  hidden_links_query_address,
  holder_query_address,
  id_query_address,
  name_query_address,
  offset_query_address,
  peer_query_address,
  place_query_address,
  renewal_query_address,
};

}  // namespace tocsin::image
