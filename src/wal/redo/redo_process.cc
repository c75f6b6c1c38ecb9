#include "wal/redo/redo_process.h"

#include <sys/socket.h>

#include <algorithm>
#include <csignal>

#include "wal/redo/redo_protocol.h"

namespace baton::wal {
namespace {

/// A request takes milliseconds at most, so this detects only a frozen or looping process.
constexpr timeval kSocketTimeout{.tv_sec = 10};
constexpr size_t kMaxRecordsPerRequest = 1024;
constexpr size_t kMaxIdleProcessCount = 256;

Status make_transport_error(ssize_t result) {
  const Status cause =
      result == 0 ? make_error(StatusCode::kUnavailable, "it exited") : make_errno_error(errno, "socket I/O");
  return make_error(StatusCode::kUnavailable, "no reply from the redo process: {}", cause);
}

}  // namespace

StatusOr<std::unique_ptr<RedoProcess>> RedoProcess::start(const PostgresRuntime& runtime) {
  std::array<int, 2> descriptors{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
    return make_errno_error(errno, "create a socket pair for a redo process");
  }
  FileDescriptor socket(descriptors[0]);
  const FileDescriptor child_socket(descriptors[1]);
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    ::setsockopt(socket.get(), SOL_SOCKET, option, &kSocketTimeout, sizeof(kSocketTimeout));
  }
  ProcessOptions options = runtime.make_options("postgres", {"--baton-redo"}, "/");
  options.input_descriptor = options.output_descriptor = child_socket.get();
  options.error_descriptor = STDERR_FILENO;
  options.parent_death_signal = SIGKILL;  // A stopped process would never see the socket close.
  ASSIGN_OR_RETURN(Process process, spawn_process(options));
  return std::unique_ptr<RedoProcess>(new RedoProcess(std::move(process), std::move(socket)));
}

RedoProcess::~RedoProcess() {
  ::kill(process_.pid, SIGKILL);
  wait_for_exit(process_);
}

Status RedoProcess::apply_records(const PageKey& key, std::span<const Version> records, PageBytes page) {
  RedoRequest request{.key = key};
  for (const Version& record : records) {
    if (record.bytes.size() < kRecordHeaderSize ||
        load_value<uint32_t>(record.bytes.data()) != record.bytes.size()) {
      return make_error(StatusCode::kDataLoss, "the version at {} is no WAL record", record.lsn);
    }
    request.records_size_bytes += sizeof(RedoRecordHeader) + align_size(record.bytes.size());
  }
  static_assert(sizeof(request) % 8 == 0, "the padding below is relative to the start of the request");
  buffer_.assign(view_bytes(request)).append(page.data(), page.size());
  for (const Version& record : records) {
    append_value(buffer_, RedoRecordHeader{record.lsn.value});
    buffer_.append(record.bytes);
    buffer_.resize(align_size(buffer_.size()));
  }
  RETURN_IF_ERROR(send_buffer());
  RETURN_IF_ERROR(receive_buffer(sizeof(RedoReply) + kPageSize));
  const char* const content = buffer_.c_str() + sizeof(RedoReply);
  if (load_value<RedoReply>(buffer_.data()).has_failed != 0) {
    return make_error(StatusCode::kDataLoss, "PostgreSQL's redo failed: {}", content);
  }
  std::memcpy(page.data(), content, kPageSize);
  return OkStatus();
}

Status RedoProcess::send_buffer() {
  for (size_t offset = 0; offset < buffer_.size();) {
    const ssize_t size =
        ::send(socket_.get(), buffer_.data() + offset, buffer_.size() - offset, MSG_NOSIGNAL);
    if (size < 0 && errno == EINTR) continue;
    if (size <= 0) return make_transport_error(size);
    offset += size;
  }
  return OkStatus();
}

Status RedoProcess::receive_buffer(size_t size_bytes) {
  buffer_.resize(size_bytes);
  for (size_t offset = 0; offset < size_bytes;) {
    const ssize_t size = ::recv(socket_.get(), buffer_.data() + offset, size_bytes - offset, 0);
    if (size < 0 && errno == EINTR) continue;
    if (size <= 0) return make_transport_error(size);
    offset += size;
  }
  return OkStatus();
}

RedoProcessPool::RedoProcessPool(PostgresRuntime runtime, Duration idle_timeout)
    : runtime_(std::move(runtime)),
      idle_timeout_(idle_timeout),
      expiry_thread_([this](const std::stop_token& stop_token) { expire_idle_processes(stop_token); }) {}

Status RedoProcessPool::apply_records(TimelineId timeline, const PageKey& key,
                                      std::span<const Version> records, PageBytes page) {
  std::unique_ptr<RedoProcess> process = take_idle_process(timeline);
  // An idle process may have been killed, so its failure is not attributed to the records.
  bool can_retry = process != nullptr;
  while (!records.empty()) {
    if (!process) {
      ASSIGN_OR_RETURN(process, RedoProcess::start(runtime_));
    }
    const size_t record_count = std::min(records.size(), kMaxRecordsPerRequest);
    const Status status = process->apply_records(key, records.first(record_count), page);
    if (status.ok()) {
      records = records.subspan(record_count);
    } else if (status.code() == StatusCode::kUnavailable && std::exchange(can_retry, false)) {
      process.reset();
    } else {
      return status;
    }
  }
  if (process) add_idle_process(timeline, std::move(process));
  return OkStatus();
}

std::unique_ptr<RedoProcess> RedoProcessPool::take_idle_process(TimelineId timeline) {
  const std::scoped_lock lock(mutex_);
  const auto idle = std::ranges::find(idle_processes_, timeline, &IdleProcess::timeline);
  if (idle == idle_processes_.end()) return nullptr;
  std::unique_ptr<RedoProcess> process = std::move(idle->process);
  idle_processes_.erase(idle);
  return process;
}

void RedoProcessPool::add_idle_process(TimelineId timeline, std::unique_ptr<RedoProcess> process) {
  // Declared before the lock, so that the process is killed and reaped without it.
  std::unique_ptr<RedoProcess> evicted_process;
  const std::scoped_lock lock(mutex_);
  idle_processes_.push_front({timeline, Clock::now() + idle_timeout_, std::move(process)});
  if (idle_processes_.size() > kMaxIdleProcessCount) {
    evicted_process = std::move(idle_processes_.back().process);
    idle_processes_.pop_back();
  }
}

void RedoProcessPool::expire_idle_processes(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::list<IdleProcess> expired_processes;
    std::unique_lock lock(mutex_);
    stop_condition_.wait_for(lock, stop_token, idle_timeout_ / 2, [] { return false; });
    const auto first_expired = std::ranges::find_if(
        idle_processes_, [now = Clock::now()](const IdleProcess& idle) { return idle.expiry_time <= now; });
    expired_processes.splice(expired_processes.end(), idle_processes_, first_expired, idle_processes_.end());
  }
}

}  // namespace baton::wal
