#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "agent/context.h"

namespace baton::agent {

/// Replaces files of one data directory off the event loop, so that a disk that hangs blocks no other work.
/// It repeats a failed write.
class FileWriter : public std::enable_shared_from_this<FileWriter> {
 public:
  /// Contents by name. The files are replaced in this order.
  using Files = std::map<std::string, std::string>;

  FileWriter(Context& context, std::filesystem::path directory,
             std::function<void(const Files&)> handle_write);

  /// One call of `handle_write` has all `files`. They supersede the contents whose write has not begun.
  void queue_files(Files files);
  /// Returns once is_idle, or with the error of a write.
  Task<Status> wait_for_writes();
  /// Drops the queued files and all later ones. `handle_write` is not called again.
  void close();

  [[nodiscard]] bool is_idle() const { return !is_writing_ || is_closed_; }

 private:
  static Task<> write_queued_files(std::shared_ptr<FileWriter> self);
  [[nodiscard]] Status replace_files(const Files& files) const;

  Context& context_;
  const std::filesystem::path directory_;
  std::function<void(const Files&)> handle_write_;
  Files queued_files_;
  Status error_;
  bool is_writing_ = false;
  bool is_closed_ = false;
  AsyncCondition changed_;
};

}  // namespace baton::agent
