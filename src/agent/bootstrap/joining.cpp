#include "agent/bootstrap/joining.hpp"

#include <fmt/format.h>
#include <sodium.h>
#include <sys/socket.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "base/error.hpp"
#include "protocol/membership/applicant.hpp"

namespace tocsin::agent {
namespace {

// The first byte of these datagrams. Hellos begin with 0, and the job's own with `wire_version`.
constexpr std::byte mark{0xff};

constexpr Duration first_report_delay = 2s;
constexpr Duration report_interval_max = 60s;
// Members may run different programs, so a refusal is final only if no other member has accepted by
// then.
constexpr Duration refusal_patience = 2s;

constexpr Duration ticket_lifetime = 2s;

// Each answer has one, and the next request to that member echoes it. Nobody without the key can
// put it into a request that they have recorded, so a recent ticket shows that a request is fresh.
struct Ticket {
  std::uint64_t issuer = 0;  // See JoinServer::identity_.
  std::uint64_t job_age_ms = 0;

  static auto fields(auto& self) { return std::tie(self.issuer, self.job_age_ms); }
};

struct Application {
  std::vector<JobParameter> parameters;
  protocol::JoinRequest request;
  Ticket ticket;

  static auto fields(auto& self) { return std::tie(self.parameters, self.request, self.ticket); }
};

struct Answer {
  protocol::JoinReply reply;  // Only the nonce is set, if the request was refused or stale.
  std::string refusal;
  JobParameter differing;  // With a refusal: the member's own value of the first that differs.
  bool was_stale = false;
  Ticket ticket;
  std::string journal_name;  // Of the member's undo records, if the job has a checkpoint folder.

  static auto fields(auto& self) {
    return std::tie(self.reply, self.refusal, self.differing, self.was_stale, self.ticket,
                    self.journal_name);
  }
};

using Message = std::variant<Application, Answer>;

Bytes seal(const protocol::Authenticator& authenticator, const Message& message) {
  Bytes datagram{mark};
  wire::Writer(datagram).put(message);
  authenticator.seal(datagram);
  return datagram;
}

template <typename Kind>
std::optional<Kind> open(const protocol::Authenticator& authenticator, ByteView datagram) {
  if (datagram.empty() || datagram.front() != mark) return std::nullopt;
  const std::optional<ByteView> content = authenticator.open(datagram);
  if (!content || content->empty()) return std::nullopt;
  std::optional<Message> message = wire::decode<Message>(content->subspan(1));
  if (!message || !std::holds_alternative<Kind>(*message)) return std::nullopt;
  return std::get<Kind>(*std::move(message));
}

protocol::SeatClaim draw_claim(const NodeAddress& own) {
  protocol::SeatClaim claim{.name = own.name.substr(0, protocol::SeatClaim::name_size_max),
                            .address = own.address.as_bytes()};
  randombytes_buf(&claim.nonce, sizeof claim.nonce);
  return claim;
}

class JoinClient {
 public:
  JoinClient(const AgentSettings& settings, const NodeAddress& own, const Resources& resources)
      : authenticator_(settings.key, JobId{}),
        parameters_(resources.join_parameters),
        socket_(resources.datagram_socket.get()),
        applicant_(settings.founder_count(), draw_claim(own)) {}

  // The member that answered last is asked too, since it forgets a claim that is not repeated. It
  // is not asked alone, since it may be cut off from the majority.
  void ask(const SocketAddress& contact) {
    send_request(contact, {});
    if (member_) send_request(*member_, members_ticket_);
    const Instant end = Clock::now() + protocol::Applicant::request_interval;
    while (!applicant_.seat() && Clock::now() < end)
      receive_until(socket_, end, std::bind_front(&JoinClient::on_datagram, this));
    if (is_being_refused() && Clock::now() - refused_at_.value() > refusal_patience)
      throw Error(refusal_);
    if (!applicant_.seat() && applicant_.log().vacant_seat_count() == 0) {
      throw Error(
          fmt::format("the job has let in {} nodes, and has no seat left\n"
                      "  It gets new ones if it is saved and resumed.",
                      admissions_max));
    }
  }

  [[nodiscard]] Instant last_answer() const { return last_answer_; }
  [[nodiscard]] bool is_being_refused() const { return !member_ && refused_at_; }
  [[nodiscard]] std::string describe_wait() const {
    if (member_) {
      return "the job to let this machine in\n  It does so once each of its nodes answers, or has "
             "been evicted.";
    }
    return "a running job to answer\n  Check that it runs, and that --hosts, --port and --key-file "
           "are the job's own.";
  }
  [[nodiscard]] const protocol::Applicant& applicant() const { return applicant_; }
  [[nodiscard]] const std::string& journal_name() const { return journal_name_; }
  [[nodiscard]] Duration job_age() const {
    return std::chrono::milliseconds(members_ticket_.job_age_ms);
  }

 private:
  void send_request(const SocketAddress& to, Ticket ticket) const {
    send_to(socket_, to,
            seal(authenticator_, Application{parameters_, applicant_.request(), ticket}));
  }

  // The first hosts may each have been given a value of their own, as by `-x SCRATCH=/disk3`. The
  // job then has none that this machine must match.
  void waive_if_members_differ(const JobParameter& members) {
    if (members.name == command_parameter ||
        values_of_members_.try_emplace(members.name, members.value).first->second == members.value)
      return;
    const auto own = std::ranges::find(parameters_, members.name, &JobParameter::name);
    if (own != parameters_.end()) *own = members;
  }

  bool on_datagram(const SocketAddress& sender, ByteView datagram) {
    const std::optional<Answer> answer = open<Answer>(authenticator_, datagram);
    if (!answer || answer->reply.nonce != applicant_.request().claim.nonce) return true;
    last_answer_ = Clock::now();
    if (!answer->refusal.empty()) {
      waive_if_members_differ(answer->differing);
      refusal_ = answer->refusal;
      if (!refused_at_) refused_at_ = Clock::now();
      return true;
    }
    if (answer->was_stale) {
      send_request(sender, answer->ticket);
      return true;
    }
    member_ = sender;
    members_ticket_ = answer->ticket;
    journal_name_ = answer->journal_name;
    if (applicant_.on_reply(answer->reply) && !applicant_.seat())
      send_request(sender, answer->ticket);
    return !applicant_.seat();
  }

  protocol::Authenticator authenticator_;
  std::vector<JobParameter> parameters_;
  std::map<std::string, std::string> values_of_members_;
  int socket_;
  protocol::Applicant applicant_;
  std::optional<SocketAddress> member_;
  Ticket members_ticket_;
  std::string journal_name_;
  std::string refusal_;
  std::optional<Instant> refused_at_;
  Instant last_answer_ = Clock::now();
};

}  // namespace

std::optional<std::string> join_running_job(AgentSettings& settings, const NodeAddress& own,
                                            std::span<const NodeAddress> contacts,
                                            const Resources& resources, Duration timeout,
                                            const Bootstrap::Report& report) {
  JoinClient client(settings, own, resources);
  const protocol::Applicant& applicant = client.applicant();
  const Instant begin = Clock::now();
  const bool may_give_up = settings.protect && settings.protect->launcher_resumes;
  const Duration silence_max =
      settings.pause_tolerance + 1s + protocol::Applicant::request_interval * std::ssize(contacts);
  Instant next_report = begin + first_report_delay + (may_give_up ? silence_max : 0s);
  for (std::size_t turn = randombytes_random(); !applicant.seat(); ++turn) {
    const Instant now = Clock::now();
    if (now - begin >= timeout) throw Error("gave up waiting for " + client.describe_wait());
    if (may_give_up && now - client.last_answer() > silence_max) return std::nullopt;
    if (now >= next_report && !client.is_being_refused()) {
      report("still waiting for " + client.describe_wait());
      next_report = now + std::min(2 * (now - begin), report_interval_max);
    }
    client.ask(contacts[turn % contacts.size()].address);
  }
  // Not sooner, or the members would take this machine's dead agent for a frozen one.
  checked(::listen(resources.stream_socket.get(), SOMAXCONN), "listen for connections");

  settings.job = applicant.job();
  settings.self = *applicant.seat();
  settings.job_age_at_start = client.job_age();
  settings.history = applicant.log().changes();
  settings.set_newcomers(settings.history);
  return client.journal_name();
}

JoinServer::JoinServer(const AgentContext& context, const std::vector<JobParameter>& parameters)
    : context_(context), parameters_(parameters), authenticator_(context.settings.key, JobId{}) {
  randombytes_buf(&identity_, sizeof identity_);
}

bool JoinServer::answer(int socket, const SocketAddress& sender, ByteView datagram) const {
  const std::optional<Application> application = open<Application>(authenticator_, datagram);
  if (!application) return false;
  const protocol::JoinRequest& request = application->request;
  const AgentSettings& settings = context_.settings;
  const Instant now = Clock::now();
  Answer answer{.reply = {request.claim.nonce},
                .ticket = {identity_, static_cast<std::uint64_t>(context_.job_age(now) / 1ms)}};
  const Ticket& shown = application->ticket;
  if (application->parameters != parameters_) {
    const auto own = std::ranges::mismatch(parameters_, application->parameters).in1;
    if (own != parameters_.end()) answer.differing = *own;
    answer.refusal = explain_difference(request.claim.name, application->parameters,
                                        context_.describe(settings.self), parameters_);
  } else if (shown.issuer != identity_ ||
             std::cmp_greater(answer.ticket.job_age_ms - shown.job_age_ms, ticket_lifetime / 1ms)) {
    answer.was_stale = true;
  } else {
    const auto old_self =
        node_with(SocketAddress::from_bytes(request.claim.address), settings.nodes);
    answer.reply = context_.node.on_join_request(now, request, old_self);
    if (settings.protect)
      answer.journal_name = std::filesystem::path(settings.protect->journal).filename();
  }
  send_to(socket, sender, seal(authenticator_, answer));
  return true;
}

}  // namespace tocsin::agent
