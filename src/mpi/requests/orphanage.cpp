#include "mpi/requests/orphanage.hpp"

#include <algorithm>

#include "mpi/environment/process.hpp"

namespace tocsin::mpi {
namespace {

bool is_over(const std::unique_ptr<RequestObject>& request) {
  return request->operation() == nullptr || request->operation()->done();
}

}  // namespace

void Orphanage::adopt(std::unique_ptr<RequestObject> request) {
  if (is_over(request)) return;
  if (orphans_.size() > 2 * left_by_sweep_) sweep();
  orphans_.push_back(std::move(request));
  if (!is_linked()) engine().add(*this);
}

void Orphanage::sweep() {
  std::erase_if(orphans_, is_over);
  left_by_sweep_ = orphans_.size();
}

void Orphanage::advance() {
  while (!orphans_.empty() && is_over(orphans_.front())) orphans_.pop_front();
  left_by_sweep_ = std::min(left_by_sweep_, orphans_.size());
  if (orphans_.empty()) unlink();
}

}  // namespace tocsin::mpi
