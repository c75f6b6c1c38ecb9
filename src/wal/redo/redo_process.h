#pragma once

#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>
#include <thread>

#include "common/postgres_runtime.h"
#include "common/units.h"
#include "wal/record/record.h"
#include "wal/version.h"

namespace baton::wal {

/// A child process that runs PostgreSQL's redo routines. The destructor kills it.
class RedoProcess {
 public:
  static StatusOr<std::unique_ptr<RedoProcess>> start(const PostgresRuntime& runtime);
  ~RedoProcess();

  /// Returns DataLoss if PostgreSQL rejects a record, and Unavailable if the process exited or timed out.
  /// After an error `page` is unchanged and the process is unusable.
  Status apply_records(const PageKey& key, std::span<const Version> records, PageBytes page);

 private:
  RedoProcess(Process process, FileDescriptor socket)
      : process_(std::move(process)), socket_(std::move(socket)) {}

  Status send_buffer();
  Status receive_buffer(size_t size_bytes);

  Process process_;
  FileDescriptor socket_;
  std::string buffer_;
};

/// Gives each concurrent caller its own process. A process serves one timeline only, so that a damaged record
/// cannot affect another tenant's pages. Thread-safe.
class RedoProcessPool {
 public:
  explicit RedoProcessPool(PostgresRuntime runtime, Duration idle_timeout = 30s);

  /// Blocks. After an error `page` is undefined.
  Status apply_records(TimelineId timeline, const PageKey& key, std::span<const Version> records,
                       PageBytes page);

 private:
  struct IdleProcess {
    TimelineId timeline;
    TimePoint expiry_time;
    std::unique_ptr<RedoProcess> process;
  };

  std::unique_ptr<RedoProcess> take_idle_process(TimelineId timeline);
  void add_idle_process(TimelineId timeline, std::unique_ptr<RedoProcess> process);
  void expire_idle_processes(const std::stop_token& stop_token);

  const PostgresRuntime runtime_;
  const Duration idle_timeout_;
  std::mutex mutex_;
  /// Guarded by `mutex_`; the most recently used is first.
  std::list<IdleProcess> idle_processes_;
  std::condition_variable_any stop_condition_;
  std::jthread expiry_thread_;
};

}  // namespace baton::wal
