#include "agent/process/tenant_logs.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "protocol/tenant_log.pb.h"

namespace baton::agent {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxFileBytes = 4 * kMiB;
constexpr int kPipeBytes = 256 * kKiB;
constexpr size_t kBufferBytes = 32 * kKiB;
constexpr auto kRetention = std::chrono::days(7);
constexpr Duration kExpiryInterval = 1h;

fs::path get_log_path(const fs::path& directory, TimelineId timeline) {
  return directory / fmt::format("{}.log", timeline);
}

fs::path get_rotated_path(fs::path path) { return path.replace_extension(".1.log"); }

Status append_to_log(const fs::path& path, std::string_view text) {
  std::error_code error;
  fs::create_directory(path.parent_path(), error);
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT));
  const uint64_t size_bytes = lseek(file.get(), 0, SEEK_END);
  RETURN_IF_ERROR(write_at(file.get(), text, size_bytes));
  if (size_bytes + text.size() >= kMaxFileBytes && rename(path.c_str(), get_rotated_path(path).c_str()) != 0)
    return make_errno_error(errno, "cannot rotate " + path.string());
  return OkStatus();
}

/// Prefixes each line with the time, and replaces the control characters that a terminal would interpret.
std::string format_lines(std::string_view text) {
  const int64_t time_us = get_unix_time_us();
  std::string lines;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    fmt::format_to(std::back_inserter(lines), "{} {}\n", time_us, line);
    text.remove_prefix(std::min(line.size() + 1, text.size()));
  }
  std::ranges::replace_if(
      lines, [](unsigned char byte) { return byte < ' ' && byte != '\n' && byte != '\t'; }, '?');
  return lines;
}

Task<> copy_pipe(asio::posix::stream_descriptor pipe, fs::path path) {
  std::string buffer;
  for (bool is_open = true, has_failed = false; is_open;) {
    const size_t offset = buffer.size();
    buffer.resize(kBufferBytes);
    const auto [error, read_bytes] =
        co_await pipe.async_read_some(asio::buffer(buffer) + offset, asio::as_tuple(asio::use_awaitable));
    buffer.resize(offset + read_bytes);
    is_open = !error;
    // An incomplete line stays in the buffer, unless it fills the buffer or is the last.
    size_t complete_bytes = buffer.rfind('\n') + 1;
    if (!is_open || (complete_bytes == 0 && buffer.size() == kBufferBytes)) complete_bytes = buffer.size();
    if (complete_bytes == 0) continue;
    const Status status = append_to_log(path, format_lines({buffer.data(), complete_bytes}));
    if (!status.ok() && !std::exchange(has_failed, true))
      spdlog::warn("cannot store a compute's log: {}", status);
    buffer.erase(0, complete_bytes);
  }
}

Task<> remove_expired_logs(fs::path directory) {
  while (true) {
    std::error_code error;
    for (const auto& file : fs::directory_iterator(directory, error)) {
      if (file.last_write_time(error) + kRetention < fs::file_time_type::clock::now())
        fs::remove(file, error);
    }
    co_await sleep_for(kExpiryInterval);
  }
}

Task<StatusOr<rpc::Response<proto::Empty>>> read_log(fs::path path) {
  rpc::Response<proto::Empty> response;
  for (const fs::path& file_path : {get_rotated_path(path), path}) {
    const StatusOr<std::string> content = read_file(file_path);
    if (absl::IsNotFound(content.status())) continue;
    CO_RETURN_IF_ERROR(content.status());
    response.payload += *content;
  }
  co_return response;
}

}  // namespace

TenantLogs::TenantLogs(node::Node& node)
    : directory_(node.data_directory / "logs"), executor_(node::start_event_loops("logs", 1).front()) {
  spawn(executor_, remove_expired_logs(directory_));
  node.router->add_async_handler<proto::ReadTenantLogRequest>(
      [this](const proto::ReadTenantLogRequest& request) {
        // On the copying thread, no rotation can happen between the reads of the two files.
        return asio::co_spawn(executor_, read_log(get_log_path(directory_, TimelineId(request.timeline()))),
                              asio::use_awaitable);
      });
}

StatusOr<FileDescriptor> TenantLogs::open_pipe(TimelineId timeline) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0)
    return make_errno_error(errno, "cannot create a pipe for a compute's log");
  // Above fs.pipe-user-pages-soft this fails, and the pipe keeps its initial size.
  fcntl(descriptors[1], F_SETPIPE_SZ, kPipeBytes);
  spawn(executor_, copy_pipe({executor_, descriptors[0]}, get_log_path(directory_, timeline)));
  return FileDescriptor(descriptors[1]);
}

}  // namespace baton::agent
