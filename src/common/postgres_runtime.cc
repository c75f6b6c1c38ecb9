#include "common/postgres_runtime.h"

#include <fcntl.h>
#include <pwd.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "common/crypto.h"

namespace baton {
namespace {

namespace fs = std::filesystem;

StatusOr<UserId> find_user(const std::string& name) {
  passwd entry{};
  passwd* result = nullptr;
  std::array<char, 4096> buffer;
  getpwnam_r(name.c_str(), &entry, buffer.data(), buffer.size(), &result);
  if (result == nullptr || entry.pw_uid == 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "cannot run PostgreSQL as {:?}: no such unprivileged user", name);
  }
  return UserId{entry.pw_uid, entry.pw_gid};
}

bool is_reachable_by_others(fs::path path) {
  for (; path != path.root_path(); path = path.parent_path()) {
    if ((fs::status(path).permissions() & fs::perms::others_exec) == fs::perms::none) return false;
  }
  return true;
}

/// Replaces changed files by renaming, so running servers are undisturbed. Throws filesystem_error.
void copy_changed_files(const fs::path& source, const fs::path& target) {
  using fs::perms;
  if (fs::is_directory(source)) {
    fs::create_directory(target);
    for (const auto& entry : fs::directory_iterator(source)) {
      copy_changed_files(entry.path(), target / entry.path().filename());
    }
  } else if (!fs::exists(target) || fs::last_write_time(target) != fs::last_write_time(source)) {
    const fs::path temporary = target.string() + ".tmp";
    fs::copy_file(source, temporary, fs::copy_options::overwrite_existing);
    fs::last_write_time(temporary, fs::last_write_time(source));
    fs::rename(temporary, target);
  }
  fs::permissions(target, perms::all & ~(perms::group_write | perms::others_write));
}

/// Brings a world-readable copy of `source` up to date.
StatusOr<fs::path> update_public_copy(const fs::path& source) {
  const fs::path parent = "/var/cache/baton";
  fs::path copy = parent / ("postgres-" + encode_hex(compute_sha256(source.string())).substr(0, 16));
  RETURN_IF_ERROR(make_directories(copy));
  ASSIGN_OR_RETURN(const auto lock, open_file(copy, O_RDONLY));
  TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX));
  try {
    for (const fs::path& directory : {parent, copy})
      fs::permissions(directory, fs::perms::others_exec, fs::perm_options::add);
    for (const char* name : {"bin", "lib", "share"}) copy_changed_files(source / name, copy / name);
  } catch (const fs::filesystem_error& error) {
    return make_error(StatusCode::kInternal, "cannot copy PostgreSQL to {}: {}", copy.string(), error.what());
  }
  return copy;
}

}  // namespace

StatusOr<PostgresRuntime> PostgresRuntime::open(const std::string& user_name) {
  PostgresRuntime runtime;
  const fs::path path = get_install_directory() / "postgres";
  std::error_code error;
  runtime.directory_ = fs::canonical(path, error);
  if (error) return make_errno_error(error.value(), "cannot find PostgreSQL in " + path.string());
  if (geteuid() != 0) return runtime;
  ASSIGN_OR_RETURN(runtime.user_, find_user(user_name));
  if (!is_reachable_by_others(runtime.directory_)) {
    ASSIGN_OR_RETURN(runtime.directory_, update_public_copy(runtime.directory_));
  }
  return runtime;
}

ProcessOptions PostgresRuntime::make_options(std::string_view program, std::vector<std::string> arguments,
                                             const fs::path& working_directory) const {
  arguments.insert(arguments.begin(), directory_ / "bin" / program);
  return {.arguments = std::move(arguments),
          .environment = std::vector<std::string>{"PATH=/usr/bin:/bin", "LANG=C.UTF-8", "TZ=UTC"},
          .working_directory = working_directory,
          .user = user_};
}

Status PostgresRuntime::transfer_ownership(const fs::path& path) const {
  if (!user_) return OkStatus();
  std::error_code error;
  if (fs::is_directory(fs::symlink_status(path, error))) {
    for (const auto& entry : fs::directory_iterator(path, error))
      RETURN_IF_ERROR(transfer_ownership(entry.path()));
  }
  if (lchown(path.c_str(), user_->uid, user_->gid) == 0) return OkStatus();
  return make_errno_error(errno, "cannot change the owner of " + path.string());
}

Status PostgresRuntime::create_private_directory(const fs::path& path) const {
  RETURN_IF_ERROR(remove_tree(path));
  RETURN_IF_ERROR(make_directories(path.parent_path()));
  if (mkdir(path.c_str(), 0700) != 0)
    return make_errno_error(errno, "cannot create directory " + path.string());
  return transfer_ownership(path);
}

}  // namespace baton
