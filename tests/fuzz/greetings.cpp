// Greetings at a node that is waiting for its job to form: raw, and well-formed but arbitrary.
#include "agent/rendezvous/gathering.hpp"
#include "input.hpp"

using namespace tocsin;
using namespace tocsin::agent;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fuzz::Input input(data, size);
  const GreetingSeal seal(fuzz::secret);
  const protocol::Authenticator insider(fuzz::secret, JobId{});
  const std::vector<Term> terms{{"-n", "8"}};
  // Node 1 has a parent, and in the larger job a child too.
  const std::vector<std::string> names(input.draw<bool>() ? 3 : Gathering::fan_out + 2, "host");
  Instant now = Instant{} + 1h;
  Gathering gathering({.self = node_at(input.below(3)),
                       .names = names,
                       .terms = terms,
                       .random = [next = std::uint64_t{}]() mutable { return ++next; }},
                      now);

  while (!input.empty()) {
    std::optional<Greeting> greeting;
    if (input.below(4) == 0) {
      auto datagram = input.draw<Bytes>();
      TOCSIN_ASSERT(!seal.open(datagram));
      if (const auto sender = GreetingSeal::claimed_sender(datagram)) {
        gathering.on_wrong_key(now, *sender);
      }
      insider.seal(datagram);
      greeting = seal.open(datagram);
    } else {
      greeting = input.draw<Greeting>();
      if (input.below(8) != 7) greeting->terms = terms;
      greeting->standing = wire::encode(input.draw<Standing>());
    }
    if (greeting) (void)gathering.receive(now, *greeting);
    if (input.draw<bool>()) gathering.on_traffic_of_a_job(now, node_at(input.below(names.size())));

    std::vector<Gathering::Envelope> due;
    gathering.flush(now += input.below(16) * 250ms, due);
    for (const auto& envelope : due) TOCSIN_ASSERT(index_of(envelope.to) < names.size());
    (void)gathering.absentees(now);
  }
  return 0;
}
