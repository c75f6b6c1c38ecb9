#include "backup/jobs.h"

#include <mutex>

#include "common/crypto.h"
#include "common/file.h"

namespace baton::backup {
namespace {

constexpr const char* kJobPrefix = "backup-jobs/";

std::string derive_job_secret(const rpc::ClusterSecret& secret) {
  return secret.derive_secret("backup jobs");
}

StatusOr<proto::BackupJob> read_job(ObjectStore& objects, const rpc::ClusterSecret& secret,
                                    const std::string& key) {
  ASSIGN_OR_RETURN(const object_store::Object object, objects.get(key));
  ASSIGN_OR_RETURN(proto::BackupJob job, decrypt_job(secret, object.content));
  if (secret.get_rotation_stage() == rpc::ClusterSecret::RotationStage::kPreviousAccepted &&
      !decrypt_bytes(derive_job_secret(secret), object.content))
    RETURN_IF_ERROR(objects.put_conditionally(key, encrypt_job(secret, job), object.etag).status());
  return job;
}

class FallbackStore final : public ObjectStore {
 public:
  FallbackStore(StorePtr store, rpc::ClusterSecret secret)
      : store_(std::move(store)), secret_(std::move(secret)) {}

  Status put(const std::string& key, std::string_view content) override { return store_->put(key, content); }
  Status put_paced(const std::string& key, std::string_view content, uint64_t rate_bytes) override {
    return store_->put_paced(key, content, rate_bytes);
  }
  StatusOr<std::string> put_conditionally(const std::string& key, std::string_view content,
                                          const std::optional<std::string>& expected_etag) override {
    return store_->put_conditionally(key, content, expected_etag);
  }
  StatusOr<std::vector<object_store::ObjectInfo>> list(const std::string& prefix,
                                                       const std::string& start_after,
                                                       size_t max_count) override {
    return store_->list(prefix, start_after, max_count);
  }
  Status remove(const std::vector<std::string>& keys) override { return store_->remove(keys); }

  StatusOr<object_store::Object> get(const std::string& key,
                                     std::optional<object_store::ByteRange> range) override {
    StatusOr<object_store::Object> object = store_->get(key, range);
    if (!absl::IsNotFound(object.status()) || key.find("/layer-") == std::string::npos) return object;
    std::unique_lock lock(mutex_);
    const std::vector<proto::BackupJob> known_jobs = restorations_;
    lock.unlock();
    if (object = read_copy(known_jobs, key, range); object.ok()) return object;
    ASSIGN_OR_RETURN(const Jobs jobs, read_jobs(*store_, secret_));
    lock.lock();
    restorations_ = jobs.restorations;
    lock.unlock();
    object = read_copy(jobs.restorations, key, range);
    // A restoration may have copied the layer and ended since the first read.
    return absl::IsNotFound(object.status()) ? store_->get(key, range) : std::move(object);
  }

 private:
  static StatusOr<object_store::Object> read_copy(const std::vector<proto::BackupJob>& jobs,
                                                  const std::string& key,
                                                  std::optional<object_store::ByteRange> range) {
    Status error = absl::NotFoundError(key);
    for (const proto::BackupJob& job : jobs) {
      StatusOr<object_store::Object> object = open_bucket(job.bucket()).objects->get(key, range);
      if (object.ok()) return object;
      if (absl::IsNotFound(error)) error = object.status();
    }
    return error;
  }

  const StorePtr store_;
  const rpc::ClusterSecret secret_;
  std::mutex mutex_;
  std::vector<proto::BackupJob> restorations_;
};

}  // namespace

std::string get_restoration_key(const proto::BackupJob& job) {
  return fmt::format("{}restoration-{:016x}", kJobPrefix, job.id());
}

std::string encrypt_job(const rpc::ClusterSecret& secret, const proto::BackupJob& job) {
  return encrypt_bytes(derive_job_secret(secret), encode_stored_message(job));
}

StatusOr<proto::BackupJob> decrypt_job(const rpc::ClusterSecret& secret, std::string_view content) {
  for (const rpc::ClusterSecret& accepted_secret : secret.list_accepted_secrets()) {
    const std::optional<std::string> message = decrypt_bytes(derive_job_secret(accepted_secret), content);
    if (!message) continue;
    proto::BackupJob job;
    RETURN_IF_ERROR(decode_stored_message(*message, job));
    return job;
  }
  return absl::DataLossError("the job is damaged, or was encrypted with another cluster secret");
}

Status store_job(ObjectStore& own_objects, const rpc::ClusterSecret& secret, const std::string& key,
                 const proto::BackupJob& job) {
  return own_objects.put(key, encrypt_job(secret, job));
}

StatusOr<Jobs> read_jobs(ObjectStore& own_objects, const rpc::ClusterSecret& secret) {
  ASSIGN_OR_RETURN(const auto listing, own_objects.list(kJobPrefix));
  Jobs jobs;
  for (const object_store::ObjectInfo& object : listing) {
    const StatusOr<proto::BackupJob> job = read_job(own_objects, secret, object.key);
    if (absl::IsNotFound(job.status())) continue;
    const bool is_continuous = object.key == kContinuousJobKey;
    if (absl::IsDataLoss(job.status())) {
      (is_continuous ? jobs.continuous_error : jobs.restoration_error) = make_error(
          StatusCode::kDataLoss, "object {} of the cluster's bucket: {}. {}", object.key, job.status(),
          is_continuous ? "Run `baton backup create --continuous` or `baton backup stop`"
                        : "Delete it if that restoration has ended");
      continue;
    }
    RETURN_IF_ERROR(job.status());
    (is_continuous ? jobs.continuous.emplace() : jobs.restorations.emplace_back()) = *job;
  }
  return jobs;
}

StorePtr make_fallback_store(StorePtr own_objects, rpc::ClusterSecret secret) {
  return std::make_shared<FallbackStore>(std::move(own_objects), std::move(secret));
}

}  // namespace baton::backup
