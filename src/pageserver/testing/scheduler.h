#pragma once

#include <ucontext.h>

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <random>

namespace baton::pageserver {

/// Interleaves blocking functions as fibers of one thread, in simulated time. The seed determines the order.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  [[nodiscard]] int64_t get_time_us() const { return time_us_; }
  /// Returns a value in [0, `limit`).
  int64_t draw_integer(uint64_t limit) { return static_cast<int64_t>(random_() % limit); }
  bool draw_boolean(int64_t true_percent) { return draw_integer(100) < true_percent; }

  void spawn_fiber(std::function<void()> function) {
    auto fiber = std::make_unique<Fiber>();
    fiber->function = std::move(function);
    getcontext(&fiber->context);
    fiber->context.uc_stack = {.ss_sp = fiber->stack.get(), .ss_flags = 0, .ss_size = sizeof(Stack)};
    fiber->context.uc_link = &context_;
    makecontext(&fiber->context, +[] { current_fiber->function(); }, 0);
    queue_.emplace(time_us_, std::move(fiber));
  }

  /// Suspends the calling fiber for a random time below `max_delay_us`.
  void suspend_fiber(int64_t max_delay_us) {
    ucontext_t* context = &current_fiber->context;
    queue_.emplace(time_us_ + draw_integer(max_delay_us), std::move(current_fiber));
    swapcontext(context, &context_);
  }

  /// Returns when every fiber has ended.
  void run_fibers() {
    while (!queue_.empty()) {
      auto entry = queue_.extract(queue_.begin());
      time_us_ = entry.key();
      current_fiber = std::move(entry.mapped());
      swapcontext(&context_, &current_fiber->context);
      current_fiber.reset();
    }
  }

 private:
  using Stack = std::array<char, 96 * 1024UL>;
  struct Fiber {
    std::function<void()> function;
    std::unique_ptr<Stack> stack = std::make_unique_for_overwrite<Stack>();
    ucontext_t context{};
  };

  /// Static, because makecontext passes no pointer to the entry function.
  static inline std::unique_ptr<Fiber> current_fiber;
  std::mt19937_64 random_;
  int64_t time_us_ = 0;
  /// Keyed by the time of resumption.
  std::multimap<int64_t, std::unique_ptr<Fiber>> queue_;
  ucontext_t context_{};
};

}  // namespace baton::pageserver
