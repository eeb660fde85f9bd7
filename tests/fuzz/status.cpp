// What `tocsin status` and an agent say to each other. No forgery passes, and no reply, even an
// authentic one, does worse than throw.
#include <stdexcept>

#include "agent/status/credentials.hpp"
#include "agent/status/tickets.hpp"
#include "cli/status/picture.hpp"
#include "input.hpp"

using namespace tocsin;
using namespace tocsin::cli::status;
using agent::status::Credentials;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fuzz::Input input(data, size);
  const Credentials credentials(fuzz::secret);
  const auto forgery = input.draw<Bytes>();
  TOCSIN_ASSERT(!credentials.open_knock(forgery));
  TOCSIN_ASSERT(!credentials.open(Credentials::Step::question, {}, forgery));
  fuzz::check_decoder<Reply>(forgery);
  fuzz::check_decoder<agent::status::Ticket>(forgery);

  Survey survey{.first = input.draw<Snapshot>()};
  for (board::RankBlock& block : survey.first.placement) block.count %= 16;
  while (!input.empty()) {
    survey.directory.nodes.emplace_back();
    survey.responses.push_back({Reach::answered, input.draw<Reply>()});
  }
  try {
    const Picture picture = make_picture(survey, 0);
    for (const auto format : {as_text, as_json, as_metrics}) (void)format(picture);
  } catch (const std::out_of_range&) {
    return 0;  // It named a node or a rank that the job does not have.
  }
  return 0;
}
