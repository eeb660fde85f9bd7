#pragma once

#include <string>
#include <utility>
#include <vector>

namespace bench {

// Prints a line for each sample, and at the end a line for each measure.
class Report {
 public:
  using Sample = std::vector<std::pair<std::string, double>>;

  Report(std::string name, bool prints) : name_(std::move(name)), prints_(prints) {}

  // For when the rank that printed has died.
  void take_over() { prints_ = true; }
  void add(const Sample& sample);
  [[nodiscard]] int count() const { return static_cast<int>(samples_.size()); }
  void summarize() const;

 private:
  std::string name_;
  bool prints_;
  std::vector<Sample> samples_;
};

}  // namespace bench
