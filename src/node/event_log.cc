#include "node/event_log.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "common/file.h"

namespace baton::node {
namespace {

constexpr size_t kMaxDescriptionBytes = 500;

}  // namespace

EventLog::EventLog(std::string node_id, std::filesystem::path directory)
    : node_id_(std::move(node_id)), directory_(std::move(directory)) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    File file;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &file.number)) continue;
    if (const Status status = read_message_file(entry.path(), file.list); !status.ok()) {
      spdlog::warn("ignoring stored events: {}", status);
      file.list.Clear();
    }
    for (const proto::Event& event : file.list.events())
      latest_times_us_[event.node_id()] = std::max(get_latest_time_us(event.node_id()), event.time_us());
    files_.push_back(std::move(file));
  }
  std::ranges::sort(files_, {}, &File::number);
}

proto::Event& EventLog::record_event(TimelineId timeline, std::string kind, std::string description,
                                     Term term) {
  // Protobuf refuses to parse a string that is not UTF-8, and an error message may quote anything.
  description.resize(std::min(description.size(), kMaxDescriptionBytes));
  std::ranges::replace_if(description, [](unsigned char byte) { return byte < ' ' || byte > '~'; }, ' ');
  proto::Event event;
  event.set_time_us(std::max(get_unix_time_us(), get_latest_time_us(node_id_) + 1));
  event.set_node_id(node_id_);
  event.set_timeline(timeline.value);
  event.set_kind(std::move(kind));
  event.set_description(std::move(description));
  event.set_term(term.value);
  return append_event(std::move(event));
}

void EventLog::copy_event(const proto::Event& event) {
  if (event.time_us() > get_latest_time_us(event.node_id())) append_event(event);
}

int64_t EventLog::get_latest_time_us(const std::string& node_id) const {
  const auto entry = latest_times_us_.find(node_id);
  return entry == latest_times_us_.end() ? 0 : entry->second;
}

proto::EventList EventLog::list_events(const proto::ListEventsRequest& request) const {
  proto::EventList result;
  const bool selects_timelines = !request.timelines().empty();
  if (!selects_timelines && request.after_time_us() >= get_latest_time_us(node_id_)) return result;
  std::vector<const proto::Event*> events;
  for (const File& file : files_) {
    for (const proto::Event& event : file.list.events()) {
      if (selects_timelines ? std::ranges::count(request.timelines(), event.timeline()) > 0
                            : event.time_us() > request.after_time_us() && event.node_id() == node_id_) {
        events.push_back(&event);
      }
    }
  }
  const size_t count = std::min(events.size(), kMaxReplyEventCount);
  for (const proto::Event* event :
       std::span(events).subspan(selects_timelines ? events.size() - count : 0, count))
    *result.add_events() = *event;
  return result;
}

Task<Status> EventLog::save_events(Executor blocking_executor) {
  while (!changed_file_numbers_.empty()) {
    const uint64_t number = changed_file_numbers_.extract(changed_file_numbers_.begin()).value();
    const auto file = std::ranges::find(files_, number, &File::number);
    const std::string content = file == files_.end() ? "" : encode_stored_message(file->list);
    const Status status = co_await run_blocking(blocking_executor, [&] {
      const std::filesystem::path path = directory_ / std::to_string(number);
      RETURN_IF_ERROR(make_directories(directory_));
      return content.empty() ? remove_tree(path)
                             : write_file_atomically(path, content, Durability::kUnsynced);
    });
    if (status.ok()) continue;
    changed_file_numbers_.insert(number);
    co_return status;
  }
  co_return OkStatus();
}

proto::Event& EventLog::append_event(proto::Event event) {
  if (files_.empty() || std::cmp_greater_equal(files_.back().list.events_size(), kEventsPerFile))
    files_.push_back({.number = files_.empty() ? 1 : files_.back().number + 1});
  for (; files_.size() > kMaxFileCount; files_.pop_front())
    changed_file_numbers_.insert(files_.front().number);
  changed_file_numbers_.insert(files_.back().number);
  latest_times_us_[event.node_id()] = event.time_us();
  return *files_.back().list.add_events() = std::move(event);
}

}  // namespace baton::node
