#pragma once

#include "importer/stream.h"

namespace baton::importer {

/// The logical replication of `cutover --reverse`, from the tenant to its former source.
///
/// Invariant: its slot is created after the last change of the import and before the first client of the
/// tenant, and its subscription is enabled only once the import's is dropped. So no change is lost or returns
/// to its origin.
class ReverseStream {
 public:
  explicit ReverseStream(const ImportStream& import_stream);

  /// In it, the tenant is `source_database`, and the former source is `tenant_url`.
  [[nodiscard]] const ImportStream& get_stream() const { return stream_; }
  /// Returns whether the tenant has the publication.
  [[nodiscard]] StatusOr<bool> is_prepared() const;
  /// Creates the publication, a role for it and the disabled subscription. `connection_options` are libpq
  /// parameters that replace those of the tenant's URL.
  [[nodiscard]] Status prepare(const std::string& connection_options) const;
  /// Lets the subscription read the published tables that it has not copied yet.
  [[nodiscard]] Status allow_table_copies() const;
  /// Fails if the subscription lacks a published table, or is still copying one at `deadline`.
  [[nodiscard]] Status wait_for_table_copies(TimePoint deadline) const;
  [[nodiscard]] Status create_slot() const;
  [[nodiscard]] Status enable_subscription() const;
  /// Drops whatever the preceding methods have created.
  [[nodiscard]] Status drop_objects() const;

 private:
  ImportStream import_stream_;
  ImportStream stream_;
};

/// Detects the tenant's commits during `cutover --back`. It uses a temporary slot of the tenant, because only
/// a superuser could read which commit the source has applied last.
class ChangeMonitor {
 public:
  /// `stream` is that of a ReverseStream. `timeout` limits the wait for each open transaction.
  static StatusOr<ChangeMonitor> create(const ImportStream& stream, Duration timeout);

  /// Fails if a transaction has changed a published table since `create`.
  [[nodiscard]] Status check_no_changes() const;

 private:
  Session session_;
  std::string slot_name_;
  std::string publication_name_;
};

}  // namespace baton::importer
