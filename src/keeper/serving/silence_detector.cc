#include "keeper/serving/silence_detector.h"

#include <vector>

namespace baton::keeper {
namespace {

constexpr Duration kReconnectAllowance = 1s;

bool needs_writer(const Log& log) { return !log.is_removed() && !log.acceptor.is_idle(); }

}  // namespace

void SilenceDetector::add_restored_log(Log& log, TimePoint now) {
  update_log(log, now + kReconnectAllowance);
}

void SilenceDetector::record_message(Log& log, TimePoint now) {
  log.silence_time = now + options_.silence_timeout;
  if (!log.is_writer_silent) return;
  monitored_logs_.emplace(log.timeline, &log);
  set_silent(log, false);
}

void SilenceDetector::update_log(Log& log, TimePoint now) {
  if (!needs_writer(log)) {
    monitored_logs_.erase(log.timeline);
    set_silent(log, false);
  } else if (!log.is_writer_silent && monitored_logs_.emplace(log.timeline, &log).second) {
    log.silence_time = now + options_.silence_timeout;
  }
}

void SilenceDetector::tick(TimePoint now) {
  // A late tick means that this process was paused or starved, and has messages that it has not yet read.
  const Duration stall = now - std::exchange(last_tick_time_, now).value_or(now) - 2 * kTickInterval;
  std::vector<Log*> silent_logs;
  for (const auto& [timeline, log] : monitored_logs_) {
    if (stall > Duration::zero()) {
      log->silence_time =
          std::max(log->silence_time, std::min(log->silence_time + stall, now + options_.silence_timeout));
    }
    if (now >= log->silence_time) silent_logs.push_back(log);
  }
  for (Log* log : silent_logs) {
    monitored_logs_.erase(log->timeline);
    set_silent(*log, needs_writer(*log));
  }
}

void SilenceDetector::set_silent(Log& log, bool is_silent) {
  if (std::exchange(log.is_writer_silent, is_silent) != is_silent) handle_change_(log);
}

}  // namespace baton::keeper
