#include "agent/process/file_writer.h"

#include "common/file.h"

namespace baton::agent {
namespace {

constexpr Duration kRetryDelay = 500ms;

}  // namespace

FileWriter::FileWriter(Context& context, std::filesystem::path directory,
                       std::function<void(const Files&)> handle_write)
    : context_(context),
      directory_(std::move(directory)),
      handle_write_(std::move(handle_write)),
      changed_(context.node.executor) {}

void FileWriter::queue_files(Files files) {
  if (is_closed_) return;
  files.merge(queued_files_);
  queued_files_ = std::move(files);
  if (!std::exchange(is_writing_, true))
    spawn(context_.node.executor, write_queued_files(shared_from_this()));
}

Task<Status> FileWriter::wait_for_writes() {
  co_await changed_.wait_until([this] { return is_idle() || !error_.ok(); });
  co_return error_;
}

void FileWriter::close() {
  is_closed_ = true;
  changed_.notify_all();
}

Task<> FileWriter::write_queued_files(std::shared_ptr<FileWriter> self) {
  while (!self->is_closed_ && !self->queued_files_.empty()) {
    Files files = std::exchange(self->queued_files_, {});
    const Status status = co_await run_blocking(self->context_.file_pool.get_executor(),
                                                [&] { return self->replace_files(files); });
    if (self->is_closed_) break;
    const bool had_failed = !std::exchange(self->error_, status).ok();
    if (status.ok()) {
      self->handle_write_(files);
      continue;
    }
    if (!had_failed) spdlog::warn("cannot update the files of a compute: {}", status);
    self->queued_files_.merge(files);
    self->changed_.notify_all();
    co_await sleep_for(kRetryDelay);
  }
  self->is_writing_ = false;
  self->changed_.notify_all();
}

Status FileWriter::replace_files(const Files& files) const {
  for (const auto& [name, content] : files) {
    // The file gets its final name only once the compute's user can read it.
    const std::filesystem::path new_path = directory_ / (name + ".new");
    RETURN_IF_ERROR(write_file_atomically(new_path, content, Durability::kUnsynced));
    RETURN_IF_ERROR(context_.runtime.transfer_ownership(new_path));
    if (rename(new_path.c_str(), (directory_ / name).c_str()) != 0)
      return make_errno_error(errno, "cannot rename " + new_path.string());
  }
  return OkStatus();
}

}  // namespace baton::agent
