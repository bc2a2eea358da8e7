#include "lab/simulator/parallel_loop.h"

namespace vuora {

ParallelLoop::ParallelLoop(std::size_t thread_count) : barrier_(static_cast<std::ptrdiff_t>(thread_count)) {
  while (threads_.size() + 1 < thread_count) {
    threads_.emplace_back([this] {
      for (barrier_.arrive_and_wait(); body_ != nullptr; barrier_.arrive_and_wait()) take_iterations();
    });
  }
}

ParallelLoop::~ParallelLoop() {
  body_ = nullptr;
  barrier_.arrive_and_wait();
}

void ParallelLoop::run_iterations(std::size_t begin, std::size_t end, const Body& body) {
  body_ = &body;
  next_index_ = begin;
  errors_.assign(end, nullptr);
  barrier_.arrive_and_wait();
  take_iterations();
  for (const std::exception_ptr& error : errors_) {
    if (error) std::rethrow_exception(error);
  }
}

void ParallelLoop::take_iterations() {
  for (std::size_t index = next_index_++; index < errors_.size(); index = next_index_++) {
    try {
      (*body_)(index);
    } catch (...) {
      errors_[index] = std::current_exception();
    }
  }
  barrier_.arrive_and_wait();
}

}  // namespace vuora
