#include "sim/describe.hpp"

#include <fmt/format.h>

#include <chrono>

#include "base/overloaded.hpp"

namespace tocsin::sim {
namespace {

using namespace protocol;

const char* name_of(EvictionCause cause) {
  switch (cause) {
    case EvictionCause::left:
      return "left";
    case EvictionCause::refused:
      return "refused";
    case EvictionCause::silent:
      return "silent";
    case EvictionCause::frozen:
      return "frozen";
    case EvictionCause::unreachable:
      return "unreachable";
    case EvictionCause::port_blocked:
      return "port blocked";
    case EvictionCause::port_lossy:
      return "port lossy";
    case EvictionCause::port_corrupting:
      return "port corrupting";
  }
  return "unknown";
}

std::string describe_view(const ViewChanged& change) {
  std::string text = fmt::format("view {}", change.view);
  for (const Admission& admission : change.admissions) text += ", with " + describe(admission.node);
  for (const Eviction& eviction : change.evictions) {
    text += fmt::format(", without {} ({})", describe(eviction.node), name_of(eviction.cause));
  }
  return text;
}

}  // namespace

std::string describe(Instant when) {
  return fmt::format("{:.6f} s", std::chrono::duration<double>(when.time_since_epoch()).count());
}

std::string describe(NodeId node) { return fmt::format("node {}", index_of(node)); }

std::string describe(ProcessId process) {
  return fmt::format("process {}.{}", index_of(process.node), process.serial);
}

std::string describe(ContextId group) { return fmt::format("group {}@{}", group.id, group.epoch); }

std::string describe(const AgreementKey& key) {
  return fmt::format("agreement {} of {}", key.sequence, describe(key.group));
}

std::string describe(const Decision& decision) {
  std::string text = fmt::format("flags {:x}", decision.flags);
  for (const ProcessId process : decision.dead) text += ", without " + describe(process);
  if (decision.new_group) text += ", as " + describe(*decision.new_group);
  return text;
}

std::string describe(const Event& event) {
  return std::visit(
      Overloaded{
          [](const Revoked& update) { return describe(update.group) + " is revoked"; },
          [](const Died& update) { return describe(update.death.process) + " is dead"; },
          [](const Announced& update) {
            return fmt::format("announcement on topic {}", update.announcement.key.topic);
          },
          [](const Received& update) { return "message from " + describe(update.from); },
          [](const ViewChanged& change) { return describe_view(change); },
          [](const SuspicionChanged& update) {
            return (update.suspected ? "suspects " : "trusts ") + describe(update.node);
          },
          [](const LeaseChanged&) { return std::string("lease changed"); },
          [](const ProbeWanted& wanted) { return "probes " + describe(wanted.node); },
          [](const TcpTestWanted& wanted) { return "tests TCP to " + describe(wanted.node); },
          [](const TrafficHeld& held) {
            return std::string(held.until == Instant() ? "releases its traffic"
                                                       : "holds back its traffic");
          },
          [](const OutageTimedOut& outage) {
            return "gives up on its link to " + describe(outage.peer);
          },
          [](const DrainWanted&) { return std::string("drains its channels"); },
          [](const Decided& update) {
            return fmt::format("{} gets {}: {}", describe(update.process), describe(update.key),
                               describe(update.decision));
          },
          [](const MustExit& exit) {
            return std::string(exit.reason == ExitReason::evicted ? "exits: evicted"
                                                                  : "exits: no majority");
          },
      },
      event);
}

}  // namespace tocsin::sim
