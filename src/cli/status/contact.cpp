#include "cli/status/contact.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <future>
#include <map>

#include "agent/job/wording.hpp"
#include "agent/status/tickets.hpp"

namespace tocsin::cli::status {
namespace {

constexpr Duration first_ticket_timeout = 50ms;

std::string explain(Reach reach) {
  switch (reach) {
    case Reach::rejected:
      return "the job did not accept the key\n"
             "  Give the --key-file that it was started with, and use its own version of Tocsin.";
    case Reach::frozen:
      return "no agent answered, though a machine took the connection\n"
             "  The job is frozen or still starting. Try again, or with a longer --timeout.";
    case Reach::refused:
      return "no job is running on that port\n  It has ended, or has another --port.";
    default:
      return "no node answered\n  Check the hosts, and that a firewall lets the job's port "
             "through.";
  }
}

struct Found {
  std::optional<Contact> contact;  // Empty if it did not answer.
  std::string folder;
  Bytes key;
};

// Of several nodes on this machine some may be frozen, so each gets only a moment at first.
std::optional<agent::status::Ticket> any_ticket(const std::vector<std::string>& offices,
                                                Duration timeout) {
  const Instant deadline = Clock::now() + timeout;
  for (const std::string& office : offices) {
    if (auto ticket = agent::status::fetch_ticket(office, first_ticket_timeout)) return ticket;
    if (Clock::now() > deadline) break;
  }
  return agent::status::fetch_ticket(offices.back(), timeout);
}

Found reach_job(const std::vector<std::string>& offices, Duration timeout) {
  std::optional<agent::status::Ticket> ticket = any_ticket(offices, timeout);
  if (!ticket) return {};
  std::vector<agent::Address> doors;
  doors.reserve(ticket->doors.size());
  for (const agent::status::Place& door : ticket->doors) doors.push_back(door.address());
  try {
    return {Contact(ticket->key, doors, timeout), ticket->folder, ticket->key};
  } catch (const Error&) {
    return {};
  }
}

}  // namespace

Contact::Contact(Bytes key, const std::vector<agent::Address>& doors, Duration timeout)
    : key_(std::move(key)), timeout_(timeout) {
  const Reach reach = ask_for_directory(doors);
  if (reach != Reach::answered) throw Error(explain(reach));
}

Reach Contact::ask_for_directory(const std::vector<agent::Address>& doors) {
  std::vector<Response> responses = canvass(doors, key_, Question::directory, timeout_);
  const auto best = std::ranges::max_element(responses, {}, &Response::reach);
  if (best == responses.end()) return Reach::silent;
  if (!best->reply) return best->reach;
  Reply& reply = *best->reply;
  const std::size_t node = index_of(reply.snapshot.node);
  if (!reply.directory || node >= reply.directory->nodes.size()) return Reach::rejected;
  if (first_ && first_->snapshot.job != reply.snapshot.job) return Reach::rejected;

  if (addresses_.empty()) {
    for (const auto& place : reply.directory->nodes) addresses_.push_back(place.address());
    // A machine may know itself by a loopback address.
    addresses_[node] = doors[best - responses.begin()];
  }
  first_ = std::move(reply);
  return Reach::answered;
}

std::vector<std::size_t> Contact::nodes_not_evicted() const {
  std::vector<std::size_t> nodes;
  for (std::size_t node = 0; node < addresses_.size(); ++node) {
    if (std::ranges::count(first_->snapshot.evictions, node, &Loss::subject) == 0) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

std::vector<agent::Address> Contact::addresses_of(const std::vector<std::size_t>& nodes) const {
  std::vector<agent::Address> addresses(nodes.size());
  std::ranges::transform(nodes, addresses.begin(), [&](auto node) { return addresses_[node]; });
  return addresses;
}

bool Contact::listens_on(std::uint16_t port) const {
  return std::ranges::count(addresses_, port, &agent::Address::port) > 0;
}

Survey Contact::survey() const {
  const std::vector<std::size_t> nodes = nodes_not_evicted();
  std::vector<Response> responses =
      canvass(addresses_of(nodes), key_, Question::snapshot, timeout_);
  Survey survey{*first_->directory, first_->snapshot, std::vector<Response>(addresses_.size())};
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const std::optional<Reply>& reply = responses[index].reply;
    const bool impostor = reply && (reply->snapshot.job != survey.first.job ||
                                    index_of(reply->snapshot.node) != nodes[index]);
    survey.responses[nodes[index]] =
        impostor ? Response{Reach::rejected} : std::move(responses[index]);
  }
  return survey;
}

std::string Contact::job_id() const { return in_hex(first_->snapshot.job); }

std::string Contact::summary() const {
  return fmt::format("{:.8}  {}  ({} ranks, up {})", job_id(),
                     fmt::join(first_->directory->command, " "), first_->directory->rank_count,
                     agent::in_words(std::chrono::seconds(first_->snapshot.seconds_running)));
}

Contact find_job_here(const Wanted& wanted, Duration timeout) {
  std::vector<std::future<Found>> searches;
  for (const std::vector<std::string>& offices : agent::status::find_offices(wanted.id)) {
    searches.push_back(std::async(std::launch::async, reach_job, offices, timeout));
  }
  std::map<std::string, Found> jobs;
  bool any_mute = false;
  for (std::future<Found>& search : searches) {
    Found found = search.get();
    any_mute |= !found.contact;
    if (!found.contact) continue;
    const std::string id = found.contact->job_id();
    if (wanted.port && !found.contact->listens_on(*wanted.port)) continue;
    if (wanted.key && wanted.key != found.key) continue;
    jobs.try_emplace(id, std::move(found));
  }
  if (jobs.size() == 1) return *jobs.begin()->second.contact;
  if (jobs.empty()) {
    throw NoJobHere(fmt::format(
        "no job of yours{} {} on this machine\n"
        "  Ask on another of its nodes, or give --hosts and --key-file.",
        wanted.id.empty() ? "" : " with the id " + wanted.id, any_mute ? "answers" : "is running"));
  }

  std::error_code ignored;
  const std::string here = std::filesystem::current_path(ignored);
  const auto began_here = [&](const auto& entry) { return entry.second.folder == here; };
  if (std::ranges::count_if(jobs, began_here) == 1) {
    return *std::ranges::find_if(jobs, began_here)->second.contact;
  }
  std::string list;
  for (const auto& [id, found] : jobs) {
    list += fmt::format("\n  {}  in {}", found.contact->summary(), found.folder);
  }
  throw Error(fmt::format("you have {} jobs on this machine; choose one with --job ID{}",
                          jobs.size(), list));
}

std::string in_hex(JobId job) { return fmt::format("{:016x}", static_cast<std::uint64_t>(job)); }

}  // namespace tocsin::cli::status
