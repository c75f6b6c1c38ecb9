#include "compute/session/unnamed_statement.h"

#include "common/lost_transaction.h"
#include "compute/session/statement_definition.h"
#include "compute/session/unnamed_statement_cache.h"

extern "C" {
#include "parser/parser.h"
#include "utils/plancache.h"
}

namespace baton::compute::session {
namespace {

static_assert(kUnnamedStatementKey[0] == static_cast<char>(EntryKind::kUnnamedStatement));

/// kOmittedDefinition replaces a longer definition, and any in commit records and partial replies. Almost
/// every client parses a new unnamed statement before its next Bind, and so never needs the definition.
constexpr size_t kMaxReportedBytes = 256 << 10;

/// Identifies the statement that `unnamed_stmt_psrc` holds, which stays for its session's return.
uint64_t owner_id = 0;
uint64_t owner_version = 0;

void restore_statement() {
  const std::string_view definition = attached_session->unnamed_statement;
  if (UnnamedStatementChanged || definition.empty()) return;
  if (definition == kOmittedDefinition) {
    ereport(FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN),
            errmsg("terminating connection because its unnamed prepared statement was lost in a swap"));
  }
  CachedPlanSource* source = rebuild_statement(definition);
  SaveCachedPlan(source);
  unnamed_stmt_psrc = source;
}

}  // namespace

void install_unnamed_statement_hook() { session_hooks.restore_unnamed_statement = restore_statement; }

void attach_unnamed_statement() {
  // On another backend, the session may have converted the statement's literals again.
  const bool is_current = !UnnamedStatementChanged && owner_id == CacheOwnerId &&
                          owner_version == attached_session->unnamed_statement_version;
  if (!is_current && unnamed_stmt_psrc != nullptr)
    release_unnamed_statement(std::exchange(unnamed_stmt_psrc, nullptr));
  UnnamedStatementChanged = false;
  owner_id = CacheOwnerId;
  owner_version = attached_session->unnamed_statement_version;
}

void report_unnamed_statement(ChangeVisitor visit_change, ReportMode mode) {
  if (!UnnamedStatementChanged) return;
  SharedString& stored = attached_session->unnamed_statement;
  if (mode == ReportMode::kCollect) {
    UnnamedStatementChanged = false;
    owner_version = ++attached_session->unnamed_statement_version;
  }
  if (unnamed_stmt_psrc == nullptr) {
    if (stored.empty()) return;
    if (mode == ReportMode::kCollect) SharedString().swap(stored);
    return visit_change(make_key(EntryKind::kUnnamedStatement), std::nullopt);
  }
  if (mode == ReportMode::kPeek)
    return visit_change(make_key(EntryKind::kUnnamedStatement), kOmittedDefinition);

  static std::string definition;
  definition.clear();
  append_statement_definition(definition, *unnamed_stmt_psrc,
                              {.has_standard_strings = UnnamedStatementHasStandardStrings});
  if (std::string_view(definition) == stored) return;
  if (stored.capacity() > kMaxReportedBytes) SharedString().swap(stored);
  stored = definition;
  report_stored_unnamed_statement(visit_change);
  if (definition.size() > kMaxReportedBytes) std::string().swap(definition);
}

void report_stored_unnamed_statement(ChangeVisitor visit_change) {
  const std::string_view definition = attached_session->unnamed_statement;
  if (definition.empty()) return visit_change(kUnnamedStatementKey, std::nullopt);
  visit_change(kUnnamedStatementKey, definition.size() > kMaxReportedBytes ? kOmittedDefinition : definition);
}

}  // namespace baton::compute::session
