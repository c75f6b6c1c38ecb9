#include "compute/spec.h"

#include <sys/stat.h>

#include <string>
#include <tuple>

#include "common/file.h"
#include "common/name_cache.h"
#include "compute/postgres_api.h"

extern "C" {
#include "utils/timestamp.h"
}

namespace baton::compute {
namespace {

/// Inode number and change time, in seconds and nanoseconds.
using FileIdentity = std::tuple<ino_t, time_t, long>;

struct SpecCache {
  std::string path;
  proto::ComputeSpec spec;
  FileIdentity identity;
  uint64_t version = 0;
  TimestampTz reload_time = 0;
};

// Never destroyed, because exit callbacks use the spec.
SpecCache* cache = nullptr;

FileIdentity get_file_identity(const std::string& path) {
  struct stat attributes = {};
  if (stat(path.c_str(), &attributes) != 0) return {};
  return {attributes.st_ino, attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec};
}

bool read_spec_file() {
  cache->identity = get_file_identity(cache->path);
  proto::ComputeSpec spec;
  if (const Status status = read_message_file(cache->path, spec); !status.ok()) {
    ereport(LOG, errmsg("cannot read \"%s\": %s", cache->path.c_str(), status.ToString().c_str()));
    return false;
  }
  cache->spec.Swap(&spec);
  ++cache->version;
  return true;
}

}  // namespace

void load_spec() {
  cache = new SpecCache{.path = std::string(DataDir) + "/baton.spec", .reload_time = PgReloadTime};
  use_hosts_file(std::filesystem::path(DataDir) / "baton.hosts");
  if (!read_spec_file()) {
    ereport(FATAL, errcode(ERRCODE_CONFIG_FILE_ERROR), errmsg("cannot start without a valid baton.spec"),
            errhint("A Baton agent starts the servers that preload this library."));
  }
}

void require_compute() {
  if (cache != nullptr) return;
  ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
          errmsg("this server is not a Baton compute"));
}

const proto::ComputeSpec& get_spec() {
  if (cache->reload_time != PgReloadTime) [[unlikely]] {
    cache->reload_time = PgReloadTime;
    reload_spec();
  }
  return cache->spec;
}

bool reload_spec() { return get_file_identity(cache->path) != cache->identity && read_spec_file(); }

uint64_t get_spec_version() {
  get_spec();
  return cache->version;
}

rpc::Credential get_credential() {
  return {.timeline = TimelineId(cache->spec.timeline()), .token = cache->spec.timeline_token()};
}

}  // namespace baton::compute
