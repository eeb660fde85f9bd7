#include "report.hpp"

#include <algorithm>
#include <cmath>
#include <cstdio>

namespace bench {

void Report::add(const Sample& sample) {
  samples_.push_back(sample);
  if (!prints_) return;
  std::printf("sample %s", name_.c_str());
  for (const auto& [measure, value] : sample) {
    std::printf(" %s=%.*f", measure.c_str(), value == std::round(value) ? 0 : 3, value);
  }
  std::printf("\n");
  std::fflush(stdout);
}

void Report::summarize() const {
  if (!prints_ || samples_.empty()) return;
  for (std::size_t column = 0; column < samples_.front().size(); ++column) {
    std::vector<double> values;
    values.reserve(samples_.size());
    for (const Sample& sample : samples_) values.push_back(sample[column].second);
    std::ranges::sort(values);
    const auto percentile = [&](std::size_t percent) {
      return values[(values.size() * percent + 99) / 100 - 1];
    };
    std::printf("summary %s %-12s n=%zu min=%.3f median=%.3f p90=%.3f p99=%.3f max=%.3f\n",
                name_.c_str(), samples_.front()[column].first.c_str(), values.size(),
                values.front(), percentile(50), percentile(90), percentile(99), values.back());
  }
}

}  // namespace bench
